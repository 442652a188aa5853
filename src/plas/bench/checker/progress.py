"""The checks of P5: the proved bound of each program, and the progress target of each call."""

import math
from bisect import bisect
from collections.abc import Iterator
from itertools import chain, groupby, pairwise, product

from plas.bench.checker.evidence import (
    LEDGER_INTERVAL_S,
    CallLog,
    Evidence,
    ProgramLog,
    Violation,
    build_violation,
)
from plas.bench.checker.proved_bounds import SAMPLE_INTERVAL_S


def find_waits(
    evidence: Evidence, program: ProgramLog, call: CallLog
) -> Iterator[tuple[float, float]]:
    """Yield intervals in which the call provably was runnable and got no token.

    Clients' samples and the ledgers are independent sources, so their intervals can overlap.
    """
    runnable_at = _find_runnable_time(program, call)
    if runnable_at is not None:
        samples = [pending for pending in call.pendings if pending.at >= runnable_at]
        for output_tokens, group in groupby(samples, key=lambda pending: pending.output_tokens):
            times = [pending.at for pending in group]
            has_no_token_yet = output_tokens == 0 and times[0] == samples[0].at
            yield runnable_at if has_no_token_yet else times[0], times[-1]
    if any(outage.truncates_ledger for outage in evidence.outages):
        return
    token_times = [] if runnable_at is None else [runnable_at]
    for attempt in call.attempts:
        decode_tokens = 0
        for sample in attempt.samples:
            if sample.decode_tokens > decode_tokens:
                decode_tokens = sample.decode_tokens
                token_times.append(sample.at)
    if call.abandoned_at is not None and call.is_abandoned() and evidence.has_ledger:
        token_times.append(call.abandoned_at)
    for start, end in pairwise(sorted(token_times)):
        yield start, end - LEDGER_INTERVAL_S - evidence.max_clock_skew_s


def _find_runnable_time(program: ProgramLog, call: CallLog) -> float | None:
    if (runnable_at := call.find_submitted_at()) is None:
        if not call.pendings:
            return None
        runnable_at = call.pendings[0].at
    elif not call.get_dependencies():
        runnable_at = program.find_latest_admission(runnable_at)
    for dependency in call.get_dependencies():
        final_at = program.calls.get(dependency, CallLog(dependency)).get_acknowledged_at()
        if final_at is None:
            return None
        runnable_at = max(runnable_at, final_at)
    return runnable_at


def _describe_excess(
    evidence: Evidence, start: float, end: float, name: str, bound_s: float
) -> str | None:
    """Return a message if the wait from `start` to `end` exceeds `bound_s` outside outages."""
    time_scale = evidence.bounds.time_scale
    if (end - start) * time_scale <= bound_s:
        return None
    wait_s = (end - start - evidence.measure_outage_s(start, end)) * time_scale
    if wait_s <= bound_s:
        return None
    return (
        f"no token from {start:.3f} to {end:.3f}: {wait_s:.1f} s outside outages, "
        f"over {name} {bound_s:.1f}"
    )


def check_progress_target(evidence: Evidence, program: ProgramLog) -> Iterator[Violation]:
    """Every runnable call gets a token within `progress_bound_s`."""
    bound_s = evidence.bounds.progress_bound_s
    for call in program.calls.values():
        for start, end in find_waits(evidence, program, call):
            if message := _describe_excess(evidence, start, end, "progress_bound_s", bound_s):
                yield build_violation("P5", program, call.call_id, message)
                break


def check_proved_bound(evidence: Evidence, program: ProgramLog) -> Iterator[Violation]:
    """A program with a runnable call gets a token for some call within `worst_case_bound_s`."""
    if not evidence.proved_bounds:
        return
    time_scale, threshold_s = evidence.bounds.time_scale, evidence.bounds.promotion_threshold_s
    waits = {
        call_id: list(find_waits(evidence, program, call))
        for call_id, call in program.calls.items()
    }
    if not any(
        (end - start) * time_scale
        > _find_proved_bound_s(evidence, _find_admission(program, call_id), end, 0)
        for call_id, call_waits in waits.items()
        for start, end in call_waits
        if (end - start) * time_scale > threshold_s
    ):
        return
    cancel_times = _find_cancelled_promotions(program, threshold_s / time_scale)
    for start, end, call_ids in _find_program_waits(program, waits, cancel_times):
        prompt_tokens = max(_get_prompt_tokens(program.calls[call_id]) for call_id in call_ids)
        admission = min(_find_admission(program, call_id) for call_id in call_ids)
        bound_s = _find_proved_bound_s(evidence, admission, end, prompt_tokens)
        if message := _describe_excess(evidence, start, end, "worst_case_bound_s", bound_s):
            yield build_violation("P5", program, min(call_ids), message)
            return


def _get_prompt_tokens(call: CallLog) -> float:
    """Return the longest prompt of `call`. A preempted call resumes with its output appended."""
    results = [result for result in call.results if result.prompt_tokens]
    return max(
        (result.prompt_tokens + result.output_tokens for result in results), default=math.inf
    )


def _find_admission(program: ProgramLog, call_id: str) -> tuple[float, float]:
    """Return the interval in which the call was admitted."""
    submitted_at = program.calls[call_id].find_earliest_admission()
    return submitted_at, program.find_latest_admission(submitted_at)


def _find_proved_bound_s(
    evidence: Evidence, admission: tuple[float, float], end: float, prompt_tokens: float
) -> float:
    """Return the configuration's bound, or the one that the cluster reported if that is lower.

    The latter is the one at `admission`. Only a loss of engines before `end` excuses a higher one.
    """
    samples, intervals = evidence.proved_bounds, [admission]
    for outage in evidence.find_engine_losses(admission[0], end):
        intervals.append((max(outage.started_at, admission[0]), min(outage.ended_at, end)))
    reported_s = 0.0
    for start, stop in intervals:
        first, last = (
            max(1, bisect(samples, time, key=lambda sample: sample.at))
            for time in (start, max(start, stop) + SAMPLE_INTERVAL_S)
        )
        for sample in samples[first - 1 : last]:
            reported_s = max(reported_s, sample.get_bound_s(prompt_tokens))
    excess_ratio = _measure_excess_ratio(evidence, end)
    configured_s = evidence.configured_bound.compute_bound_s(
        evidence.bounds, prompt_tokens, excess_ratio, evidence.has_batch_programs
    )
    return min(reported_s, configured_s)


def _measure_excess_ratio(evidence: Evidence, end: float) -> float:
    """Return the most by which a fault before `end` has multiplied a model's load per engine."""
    engines = evidence.engine_models
    pools = [
        [name for name in engines if model in engines[name]]
        for model in set().union(*engines.values())
    ]
    ratio = 1.0
    for outage, names in product(evidence.find_outages(-math.inf, end), [*pools, list(engines)]):
        if kept_count := sum(not name.startswith(outage.lost_engine_prefixes) for name in names):
            ratio = max(ratio, len(names) / kept_count)
    return ratio


def _find_cancelled_promotions(program: ProgramLog, threshold_wall_s: float) -> set[float]:
    """Return when calls that can have been promoted were cancelled, which counts as progress."""
    return {
        result.at
        for call in program.calls.values()
        for result in call.results[:1]
        if result.status == "cancelled"
        and result.at - call.find_earliest_admission() >= threshold_wall_s
    }


def _find_program_waits(
    program: ProgramLog, waits: dict[str, list[tuple[float, float]]], cancel_times: set[float]
) -> Iterator[tuple[float, float, set[str]]]:
    """Yield each interval in which no call can have got a token, with the calls that waited."""
    spans = {
        call_id: (call.find_earliest_admission(), call.get_acknowledged_at() or math.inf)
        for call_id, call in program.calls.items()
        if call.streams or call.attempts or call.can_be_admitted()
    }

    def find_waiting_calls(interval: tuple[float, float]) -> set[str]:
        time = sum(interval) / 2
        open_ids = {call_id for call_id, (start, end) in spans.items() if start < time < end}
        waiting_ids = {
            call_id
            for call_id in open_ids
            if any(start < time < end for start, end in waits[call_id])
        }
        # A call with an open dependency is blocked, unless that dependency can be running.
        is_stalled = all(
            open_ids.intersection(program.calls[call_id].get_dependencies())
            for call_id in open_ids - waiting_ids
        )
        return waiting_ids if is_stalled else set()

    intervals = [*spans.values(), *chain.from_iterable(waits.values())]
    # A call can have got a token at the end of a wait that none of its other waits covers.
    token_times = cancel_times | {
        end
        for call_waits in waits.values()
        for _, end in call_waits
        if not any(other_start < end < other_end for other_start, other_end in call_waits)
    }
    started_at = 0.0
    call_ids: set[str] = set()
    for interval in pairwise(sorted({math.inf, *chain.from_iterable(intervals)})):
        waiting_ids = find_waiting_calls(interval)
        if call_ids and (not waiting_ids or interval[0] in token_times):
            yield started_at, interval[0], call_ids
            call_ids = set()
        if not call_ids:
            started_at = interval[0]
        call_ids |= waiting_ids
