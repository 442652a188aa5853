"""Run `plas simulate` with a rejected rule for prefills on stock servers.

python prefill_rules.py hold FILE --stock-engines --no-finish --shards 1 ...
python prefill_rules.py CHUNK_TOKENS:STEP_INTERVAL FILE ...
"""

import math
import sys

from plas.cli.main import main
from plas.engine.adapter.pacing import Pacer
from plas.engine.simulated.batch_scheduler import BatchScheduler

MIN_HELD_PREFILL_S = 0.15
MAX_HOLD_S = 5.0
HELD_SLACK_SHARE = 0.6
MAX_TARGET = 3.0


def install_hold() -> None:
    """Hold a foreground prefill while it would make a call with a shorter prefill late."""
    admit_by_credit = Pacer.admit_request

    def admit_request(pacer, attempt, now, **options):
        requests, priority = pacer._requests, attempt.dispatch.priority
        if priority.slowdown_target == math.inf or attempt.scheduling.level < 0:
            return admit_by_credit(pacer, attempt, now, **options)
        match = requests.cache.match_prompt(attempt.dispatch, now)
        new_tokens = match.prompt_tokens - match.cached_tokens
        prefill_s = requests.calibration.predict_prefill_s(match.cached_tokens, new_tokens)
        earned_s = (min(priority.slowdown_target, MAX_TARGET) - 1) * prefill_s
        hold_s = min(HELD_SLACK_SHARE * (max(priority.slack_s, 0) + earned_s), MAX_HOLD_S)
        if prefill_s <= MIN_HELD_PREFILL_S or now - attempt.arrived_at >= hold_s:
            return True
        for request in requests.by_attempt.values():
            other, target = request.attempt.scheduling, request.attempt.dispatch.priority
            if other.token_interval_s < math.inf:
                has_token = request.first_step is not None
                token_count, time = requests.get_progress(request) if has_token else (0, now)
                own_s = requests.predict_prefill_s(request)
                own_s *= min(target.slowdown_target, MAX_TARGET)
                due_at = other.first_token_due_at + own_s + token_count * other.token_interval_s
                if max(due_at - time, own_s) < prefill_s:
                    return False
        return True

    Pacer.admit_request = admit_request


def install_chunks(chunk_tokens: int, step_interval: int) -> None:
    """Model vLLM's `--long-prefill-token-threshold` and `--prefill-schedule-interval`."""
    plan_whole_chunks, last_steps = BatchScheduler._plan_chunks, {}

    def plan_chunks(scheduler, candidates, budget_tokens):
        batch, frontiers = scheduler.batch, []
        if len(scheduler.running) + len(scheduler.waiting) < 2:
            return plan_whole_chunks(scheduler, candidates, budget_tokens)
        next_step = last_steps.get(scheduler, -step_interval) + step_interval
        if step_interval > 1 and batch.decode_count and next_step > batch.step_index:
            return next_step - batch.step_index
        last_steps[scheduler] = batch.step_index
        budget_tokens = min(budget_tokens, scheduler.policy.token_budget - batch.decode_count)
        for sequence in candidates:
            frontier = scheduler._update_position(sequence)
            is_duplicate = frontier in frontiers and frontier.cached_end < frontier.end_tokens
            if budget_tokens > 0 and not is_duplicate:
                frontiers.append(frontier)
                remaining_tokens = sequence.get_context_tokens() - sequence.position
                batch.chunks.append((sequence, min(remaining_tokens, budget_tokens, chunk_tokens)))
                budget_tokens -= batch.chunks[-1][1]
        return 1 if batch.chunks else 0

    BatchScheduler._plan_chunks = plan_chunks


if __name__ == "__main__":
    if sys.argv[1] == "hold":
        install_hold()
    else:
        install_chunks(*map(int, sys.argv[1].split(":")))
    sys.argv[1] = "simulate"
    sys.exit(main())
