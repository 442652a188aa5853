"""Continuous batching: which sequences hold cache, and what the next steps compute."""

import math
from bisect import insort
from collections.abc import Callable
from operator import attrgetter

from plas.engine.simulated.batch import Batch
from plas.engine.simulated.context_store import ContextStore
from plas.engine.simulated.host_tier import ContextLoader
from plas.engine.simulated.policies.fcfs import FcfsPolicy
from plas.engine.simulated.prefix_cache import Node, Owner, PrefixCache
from plas.engine.simulated.sequence import Sequence
from plas.protocol.engines import EngineSpec

GROWTH_STEPS = 64
"""When the cache is full, it evicts for this many steps of decoding at once."""

_get_rank = attrgetter("rank")


class BatchScheduler:
    """A running sequence pins its prompt, and is loading, prefilling, decoding or out of grant.

    Only a sequence of lower rank preempts another, so the first in rank always finishes.
    """

    def __init__(
        self,
        spec: EngineSpec,
        policy: FcfsPolicy,
        grant_margin_ps: int,
        request_grant: Callable[[Sequence, int, float], None],
        shared_store: ContextStore | None = None,
    ) -> None:
        self.capacity_tokens = spec.cache_tokens
        self.policy = policy
        self.cache = PrefixCache()
        self.loader: ContextLoader | None = None
        if spec.host_tier is not None:
            store = shared_store or ContextStore(spec.host_tier)
            self.loader = ContextLoader(store, spec.cost_model, self.cache)
        self.batch = Batch(spec.cost_model, spec.speed)
        self.waiting: list[Sequence] = []
        self.running: list[Sequence] = []
        self.prefilling: list[Sequence] = []
        self.held_output_tokens = 0
        self.running_prompt_tokens = 0
        """Counts a shared prefix once per sequence."""
        self.next_promotion_at = math.inf
        self.evicted_owners: list[Owner] = []
        self.on_wait_end: Callable[[Sequence, float], None] | None = None
        """Observes each sequence that starts or resumes its output."""
        self._cost_model = spec.cost_model
        self._grant_margin_ps = grant_margin_ps
        self._request_grant = request_grant

    def add_sequence(self, sequence: Sequence, now: float) -> None:
        self.policy.add_sequence(sequence, now)
        insort(self.waiting, sequence, key=_get_rank)
        self._start_wait(sequence, now)

    def remove_sequence(self, sequence: Sequence, now: float) -> None:
        if sequence.node is None:
            self.waiting.remove(sequence)
        else:
            self._stop_running(sequence, True, now)
        self._drop_output(sequence)
        self.policy.remove_sequence(sequence, now)

    def update_rank(self, sequence: Sequence) -> None:
        """Restore the order of the queues after the policy has changed `sequence.rank`."""
        for queue in (self.waiting,) if sequence.node is None else (self.running, self.prefilling):
            if sequence in queue:
                queue.remove(sequence)
                insort(queue, sequence, key=_get_rank)

    def plan_steps(self, now: float) -> int:
        """Fill the batch. Return for how many steps it stays the same, or 0 if it is empty."""
        batch = self.batch
        runs_promoted_only = self.policy.runs_promoted_only(now)
        while runs_promoted_only and self.running and self.running[-1].rank[0] >= 0:
            self._preempt(self.running[-1], now)
        if self.waiting:
            self._start_waiting(runs_promoted_only, now)
        free_tokens = self.capacity_tokens - self.cache.used_tokens - self.held_output_tokens
        if free_tokens < len(self.running):
            free_tokens = self._free_cache(now)
        if (loader := self.loader) is not None:
            for sequence in loader.advance(now):
                self.continue_sequence(sequence, now)
            batch.step_ratio = loader.get_step_ratio()
        step_count = 0
        if self.prefilling:
            candidates, budget_tokens, max_steps = self.policy.plan_prefill(
                self.prefilling, batch, now
            )
            step_count = self._plan_chunks(candidates, budget_tokens)
            if not 0 < step_count < max_steps:
                step_count = max_steps
        if decode_count := batch.decode_count:
            decode_steps = batch.decode_events[0][0] - batch.step_index
            growth_steps = (free_tokens - len(batch.chunks)) // decode_count
            if growth_steps < decode_steps:
                decode_steps = growth_steps
            if not step_count or decode_steps < step_count:
                return decode_steps
        return step_count

    def run_steps(self, step_count: int) -> None:
        batch = self.batch
        batch.run_steps(step_count)
        self.held_output_tokens += step_count * batch.decode_count
        for sequence, _ in batch.chunks:
            assert sequence.node is not None
            self.cache.fill(sequence.node, sequence.position)

    def finish_prefill(self, sequence: Sequence, now: float) -> None:
        """Count the token that the last prefill chunk yields."""
        self.prefilling.remove(sequence)
        sequence.is_context_complete = True
        sequence.output_tokens += 1
        sequence.held_output_tokens += 1
        self.held_output_tokens += 1
        if sequence.first_token_s is None:
            sequence.first_token_s = now - sequence.arrived_at
        if self.loader is not None and self.loader.store.tier.is_shared:
            # Other engines can load the prompt while this one decodes.
            assert sequence.node is not None
            self.loader.store.store_context(sequence.node, sequence.owner, now)
        self._end_wait(sequence, now)

    def continue_sequence(self, sequence: Sequence, now: float) -> None:
        """Put a running sequence that is neither prefilling nor decoding to work."""
        if sequence.is_context_complete:
            self._start_decoding(sequence, now)
            return
        self._update_position(sequence)
        new_tokens = sequence.get_context_tokens() - sequence.position
        prefill_ps = self._cost_model.compute_prefill_ps(sequence.position, new_tokens)
        spare_ps = sequence.ceiling_ps - sequence.service_ps - prefill_ps
        if spare_ps < self._grant_margin_ps:
            self._request_grant(sequence, prefill_ps, now)
        if spare_ps >= 0:
            insort(self.prefilling, sequence, key=_get_rank)

    def _start_decoding(self, sequence: Sequence, now: float) -> None:
        cost_model, output_tokens = self._cost_model, sequence.output_tokens
        context_tokens = sequence.dispatch.prompt_tokens + output_tokens
        step_count = sequence.hidden_output_tokens - output_tokens
        if sequence.review_output_tokens < sequence.hidden_output_tokens:
            step_count = max(int(sequence.review_output_tokens) - output_tokens, 1)
        spare_ps = sequence.ceiling_ps - sequence.service_ps
        review_ps = sequence.review_service_ps - sequence.service_ps
        work_ps = cost_model.compute_decode_ps(context_tokens, step_count)
        if work_ps > review_ps:
            step_count = cost_model.count_decode_steps(context_tokens, math.ceil(review_ps) - 1) + 1
        if work_ps > spare_ps - self._grant_margin_ps:
            granted_steps = 0
            if not sequence.is_grant_requested:
                granted_steps = cost_model.count_decode_steps(
                    context_tokens, spare_ps - self._grant_margin_ps
                )
            if not granted_steps:
                self._request_grant(sequence, cost_model.compute_decode_ps(context_tokens, 1), now)
                granted_steps = cost_model.count_decode_steps(context_tokens, spare_ps)
                if not granted_steps:
                    return
            step_count = min(step_count, granted_steps)
        if now > sequence.wait_started_at:
            self._end_wait(sequence, now)
        self.batch.add_decoder(sequence, step_count)

    def _start_waiting(self, runs_promoted_only: bool, now: float) -> None:
        waiting, running = self.waiting, self.running
        while waiting and not (runs_promoted_only and waiting[0].rank[0] >= 0):
            sequence = waiting[0]
            has_slot = len(running) < self.policy.max_num_seqs
            if has_slot and self._has_capacity(sequence):
                del waiting[0]
                self._start_running(sequence, now)
            elif not running:
                for preempted in waiting:
                    self._drop_output(preempted)
            elif has_slot and (holder := self._find_spare_output()) is not None:
                self._drop_output(holder)
            elif sequence.rank < running[-1].rank:
                self._preempt(running[-1], now)
            elif not (has_slot and sequence.rank[0] < 0 and self._drop_last_output()):
                return

    def _has_capacity(self, sequence: Sequence) -> bool:
        # A margin for growth, so that the next step does not preempt the sequence again.
        margin_tokens = GROWTH_STEPS * len(self.running) + 1
        if self.running:
            margin_tokens += self.policy.get_reserved_tokens(sequence, self.running[-1])
        free_tokens = self.capacity_tokens - self.cache.pinned_tokens - self.held_output_tokens
        needed_tokens = sequence.get_context_tokens() - sequence.held_output_tokens + margin_tokens
        return (
            needed_tokens <= free_tokens
            or needed_tokens - self.cache.match_prefix(sequence.dispatch.prompt)[1] <= free_tokens
        )

    def _start_running(self, sequence: Sequence, now: float) -> None:
        dispatch = sequence.dispatch
        sequence.queue_s += now - sequence.queued_at
        sequence.node = node = self.cache.pin(
            dispatch.prompt, dispatch.prompt_tokens, sequence.owner
        )
        if sequence.is_context_complete:
            cached_tokens = self.cache.find_frontier(node).cached_end
            sequence.is_context_complete = cached_tokens == node.end_tokens
        sequence.position = 0
        self.running_prompt_tokens += dispatch.prompt_tokens
        self.held_output_tokens += sequence.output_tokens - sequence.held_output_tokens
        sequence.held_output_tokens = sequence.output_tokens
        insort(self.running, sequence, key=_get_rank)
        if self.loader is None or sequence.is_context_complete:
            self.continue_sequence(sequence, now)
        else:
            self.loader.add_sequence(sequence, now)

    def _stop_running(self, sequence: Sequence, is_final: bool, now: float) -> None:
        assert sequence.node is not None
        if sequence.decode_event:
            self.batch.remove_decoder(sequence)
            sequence.wait_started_at = now
        elif not sequence.is_context_complete and sequence in self.prefilling:
            self.prefilling.remove(sequence)
        if self.loader is not None:
            if sequence.is_loading:
                self.loader.remove_sequence(sequence)
            self.loader.store.store_context(sequence.node, sequence.owner, now)
        self.running.remove(sequence)
        self.running_prompt_tokens -= sequence.dispatch.prompt_tokens
        self.cache.unpin(sequence.node, self.policy.get_eviction_key(sequence, is_final, now))
        sequence.node = None

    def _preempt(self, sequence: Sequence, now: float) -> None:
        """Its prompt stays cached until it is evicted, and its output until memory runs out."""
        self._stop_running(sequence, False, now)
        sequence.queued_at = now
        insort(self.waiting, sequence, key=_get_rank)
        self._start_wait(sequence, now)

    def _drop_output(self, sequence: Sequence) -> None:
        self.held_output_tokens -= sequence.held_output_tokens
        sequence.held_output_tokens = 0
        sequence.is_context_complete = False

    def _find_spare_output(self) -> Sequence | None:
        """Return the last waiting sequence whose output must yield to the first one."""
        for index in range(len(self.waiting) - 1, 0, -1):
            if not self.policy.uses_spare_capacity(sequence := self.waiting[index]):
                break
            if sequence.held_output_tokens:
                return sequence
        return None

    def _drop_last_output(self) -> bool:
        """Free the output of the last waiting sequence that holds one. Return whether one did."""
        for sequence in reversed(self.waiting):
            if sequence.held_output_tokens:
                self._drop_output(sequence)
                return True
        return False

    def _free_cache(self, now: float) -> int:
        """Free at least one token per running sequence, and return the free tokens."""
        cache, running = self.cache, self.running
        while self.capacity_tokens - cache.pinned_tokens - self.held_output_tokens < len(running):
            if not self._drop_last_output():
                self._preempt(running[-1], now)
        free_tokens = self.capacity_tokens - cache.used_tokens - self.held_output_tokens
        self.evicted_owners += cache.evict(GROWTH_STEPS * len(running) - free_tokens)
        return self.capacity_tokens - cache.used_tokens - self.held_output_tokens

    def _update_position(self, sequence: Sequence) -> Node:
        """Skip the tokens that are cached by now, and return the node that is computed next."""
        assert sequence.node is not None
        frontier = self.cache.find_frontier(sequence.node)
        if (position := frontier.cached_end) > sequence.position:
            # At least one token is computed, because the last chunk yields the next output token.
            if position == sequence.get_context_tokens():
                position -= 1
            sequence.position = position
            if not sequence.prefill_tokens:
                sequence.cached_tokens = position
        return frontier

    def _plan_chunks(self, candidates: list[Sequence], budget_tokens: int) -> int:
        """Set `batch.chunks`, and return the number of steps in which they repeat."""
        batch = self.batch
        if budget_tokens > (spare_tokens := self.policy.token_budget - batch.decode_count):
            budget_tokens = spare_tokens
        frontiers = []
        for sequence in candidates:
            if budget_tokens <= 0:
                break
            frontier = self._update_position(sequence)
            if frontier in frontiers and frontier.cached_end < frontier.end_tokens:
                continue  # Another sequence computes their shared prefix in this step.
            frontiers.append(frontier)
            remaining_tokens = sequence.get_context_tokens() - sequence.position
            if remaining_tokens > budget_tokens and not batch.chunks:
                batch.chunks.append((sequence, budget_tokens))
                if len(candidates) > 1:
                    # The step with the last chunk has spare budget for the next candidate.
                    return remaining_tokens // budget_tokens
                return -(-remaining_tokens // budget_tokens)
            chunk_tokens = remaining_tokens if remaining_tokens < budget_tokens else budget_tokens
            batch.chunks.append((sequence, chunk_tokens))
            budget_tokens -= chunk_tokens
        return 1 if batch.chunks else 0

    def _start_wait(self, sequence: Sequence, now: float) -> None:
        sequence.promotion_at = promotion_at = self.policy.get_promotion_time(sequence, now)
        if promotion_at < self.next_promotion_at:
            self.next_promotion_at = promotion_at

    def _end_wait(self, sequence: Sequence, now: float) -> None:
        if now - sequence.wait_started_at > sequence.max_wait_s:
            sequence.max_wait_s = now - sequence.wait_started_at
        if self.on_wait_end is not None:
            self.on_wait_end(sequence, now)
        sequence.wait_started_at = now

    def promote_overdue(self, now: float) -> list[Sequence]:
        """Promote the sequences whose time has come, or return them if the shard promotes them."""
        returned = []
        self.next_promotion_at = math.inf
        for sequence in self.waiting + self.running:
            if sequence.node is not None and sequence.is_context_complete:
                continue
            if sequence.promotion_at <= now:
                sequence.promotion_at = math.inf
                if self.policy.returns_to_shard(sequence):
                    returned.append(sequence)
                    continue
                sequence.was_promoted = True
                self.policy.promote_sequence(sequence, now)
                self.update_rank(sequence)
            elif sequence.promotion_at < self.next_promotion_at:
                self.next_promotion_at = sequence.promotion_at
        return returned
