"""A serving engine that spends the cost model's time and generates random text.

It never ticks: it plans a run of equal steps, and a command cuts the run short at the end of the
step in progress.
"""

import math
import random
from typing import Literal

import msgspec

from plas.engine.simulated.batch_scheduler import BatchScheduler
from plas.engine.simulated.context_store import ContextStore
from plas.engine.simulated.policies.registry import ENGINE_POLICIES
from plas.engine.simulated.prefix_cache import EVICT_FIRST
from plas.engine.simulated.sequence import Sequence, create_sequence
from plas.protocol.cost_model import PS_PER_S, PS_PER_US, CostModel
from plas.protocol.engines import (
    Abort,
    ContextOffered,
    Dispatch,
    EngineCommand,
    EngineReport,
    EngineSpec,
    EngineStatus,
    Grant,
    LoadContext,
    OfferContext,
    Progress,
    ReleaseContext,
    ReturnCalls,
    SetService,
    Work,
)
from plas.protocol.priority import WAIT_TIMEOUT_CAUSE
from plas.protocol.segments import count_tokens
from plas.protocol.settings import PolicySettings

STATUS_INTERVAL_S = 1.0
MIN_OVERHEAD_ERROR_S = 1e-4
GRANT_MARGIN_DIVISOR = 4
"""A sequence asks for more service when less than `grant_us` divided by this is left."""


class SimulatedEngine:
    """Policies see `spec`. Steps follow `actual_cost_model` instead of the spec's, if it is set."""

    def __init__(
        self,
        spec: EngineSpec,
        settings: PolicySettings,
        rng: random.Random,
        actual_cost_model: CostModel | None = None,
        shared_store: ContextStore | None = None,
    ) -> None:
        self.spec = spec
        self.reports: list[EngineReport] = []
        self.next_event_at = math.inf
        self.sequences: dict[int, Sequence] = {}
        """By attempt ID, in order of arrival."""
        self.policy = ENGINE_POLICIES[settings.name](spec, settings)
        grant_margin_ps = settings.grant_us * PS_PER_US // GRANT_MARGIN_DIVISOR
        actual_spec = msgspec.structs.replace(spec, cost_model=actual_cost_model or spec.cost_model)
        self.scheduler = BatchScheduler(
            actual_spec, self.policy, grant_margin_ps, self._request_grant, shared_store
        )
        self._batch = self.scheduler.batch
        self._rng = rng
        self._arrival_count = 0
        self._streaming_count = 0
        self._is_suspended = False
        self._suspended_ids: set[int] = set()
        """The part of `sequences` that is not in `scheduler`."""
        self._steps_started_at = 0.0
        self._step_count = 0
        """Planned steps, which run from `_steps_started_at` to `next_event_at`."""
        self._granted: list[Sequence] = []
        self._next_status_at = -math.inf

    def handle_command(self, command: EngineCommand, now: float) -> None:
        if self.next_event_at <= now:
            self.advance(now)
        if isinstance(command, Dispatch):
            self._add_sequence(command, now)
        elif isinstance(command, ReleaseContext):
            owner = (command.tenant, command.program_id)
            self.scheduler.cache.set_eviction_key(owner, EVICT_FIRST, command.kept_prompt)
            if command.frees_host and (loader := self.scheduler.loader) is not None:
                loader.store.memory.set_eviction_key(owner, EVICT_FIRST, command.kept_prompt)
        elif isinstance(command, OfferContext):
            self._offer_context(command)
        elif isinstance(command, ReturnCalls):
            return  # Only real servers get it.
        elif (sequence := self.sequences.get(command.attempt_id)) is None:
            return
        elif isinstance(command, Grant):
            self._raise_ceiling(sequence, command.ceiling_us * PS_PER_US, now)
        elif isinstance(command, SetService):
            self._set_service(sequence, command.attained_service_us, now)
        elif isinstance(command, Abort):
            self._abort(sequence, now)
        elif isinstance(command, LoadContext):
            sequence.offered_tokens = command.token_count
            if sequence.is_loading and (loader := self.scheduler.loader) is not None:
                loader.add_sequence(sequence, now)
                self._replan(now)
        elif not sequence.is_streaming:
            sequence.is_streaming = True
            self._streaming_count += 1

    def advance(self, now: float) -> None:
        scheduler, batch = self.scheduler, self._batch
        decode_events = batch.decode_events
        while (step_end := self.next_event_at) <= now:
            scheduler.run_steps(self._step_count)
            if batch.step_index == self._step_count > 0:
                self._measure_step_overhead(step_end)
            while decode_events and decode_events[0][0] == batch.step_index:
                sequence = decode_events[0][2]
                batch.remove_decoder(sequence)
                sequence.wait_started_at = step_end
                self._handle_new_token(sequence, step_end)
            for sequence, _ in batch.chunks:
                if sequence.position == sequence.dispatch.prompt_tokens + sequence.output_tokens:
                    scheduler.finish_prefill(sequence, step_end)
                    self._handle_new_token(sequence, step_end)
            self._plan_steps(step_end)

    def report_progress(self, now: float, min_interval_s: float, streaming_only: bool) -> None:
        if not (self._streaming_count if streaming_only else self.sequences):
            return
        if now - next(iter(self.sequences.values())).arrived_at < min_interval_s:
            return
        self._run_completed_steps(now)
        for sequence in self.sequences.values():
            if now - sequence.arrived_at < min_interval_s:
                break
            if now - sequence.reported_at >= min_interval_s and (
                sequence.is_streaming or not streaming_only
            ):
                if sequence.decode_event:
                    self._batch.settle(sequence)
                if sequence.output_tokens > sequence.reported_tokens:
                    progress = sequence.build_progress(self._rng, now, sequence.reported_length)
                    progress.needs_grant = False
                    self.reports.append(progress)

    def snapshot_attempts(self, now: float) -> list[Progress]:
        self._report_status(now)
        return [sequence.build_progress(self._rng, now, 0) for sequence in self._settle_all(now)]

    def get_work(self, now: float) -> list[Work]:
        return [
            sequence.build_work(now) for sequence in self._settle_all(now) if sequence.service_ps
        ]

    def get_load(self) -> tuple[int, int, int]:
        """Return the running count, the waiting count, and the running sequences' cache tokens."""
        scheduler = self.scheduler
        running_tokens = scheduler.cache.pinned_tokens + scheduler.held_output_tokens
        return len(scheduler.running), len(scheduler.waiting), running_tokens

    def suspend(self, now: float) -> None:
        self._run_completed_steps(now)
        self._is_suspended = True
        self._plan_steps(now)

    def resume(self, now: float) -> None:
        if self._is_suspended:
            self._is_suspended = False
            self._plan_steps(now)

    def set_suspended_attempts(self, attempt_ids: set[int], now: float) -> None:
        """A suspended sequence holds no slot and no cache, so it recomputes its output later."""
        if attempt_ids == self._suspended_ids:
            return
        self._run_completed_steps(now)
        for attempt_id, sequence in self.sequences.items():
            if attempt_id not in attempt_ids:
                self._restore_sequence(sequence, now)
            elif attempt_id not in self._suspended_ids:
                self._suspended_ids.add(attempt_id)
                self._interrupt_sequence(sequence, now)
                if sequence.node is not None:
                    sequence.queued_at = now
                self.scheduler.remove_sequence(sequence, now)
        self._replan(now)

    def _restore_sequence(self, sequence: Sequence, now: float) -> None:
        if sequence.dispatch.attempt_id in self._suspended_ids:
            self._suspended_ids.remove(sequence.dispatch.attempt_id)
            self.scheduler.add_sequence(sequence, now)

    def _interrupt_sequence(self, sequence: Sequence, now: float) -> None:
        """End the plan with the current step, which computes no chunk of `sequence`."""
        self._cut_steps(now)
        self._batch.chunks = [chunk for chunk in self._batch.chunks if chunk[0] is not sequence]

    def _measure_step_overhead(self, now: float) -> None:
        """Correct the spec from the first steps' duration, as an adapter does for a server."""
        batch, model = self._batch, self.spec.cost_model
        duration_s = (now - self._steps_started_at) * batch.speed / batch.step_ratio
        service_s = sum(sequence.service_ps for sequence, _ in batch.chunks) / PS_PER_S
        overhead_s = (duration_s - service_s) / batch.step_index
        has_all_sequences = len(self.sequences) - len(self._suspended_ids) == self._arrival_count
        if has_all_sequences and abs(overhead_s - model.step_overhead_s) > MIN_OVERHEAD_ERROR_S:
            model = msgspec.structs.replace(model, step_overhead_s=overhead_s)
            self.spec = self.policy.spec = msgspec.structs.replace(self.spec, cost_model=model)
            self._report_status(now).spec = self.spec

    def _add_sequence(self, dispatch: Dispatch, now: float) -> None:
        if dispatch.attempt_id in self.sequences:
            return
        self._arrival_count += 1
        sequence = create_sequence(dispatch, self._arrival_count, self._rng, now)
        self.sequences[dispatch.attempt_id] = sequence
        self._streaming_count += dispatch.is_streaming
        self.scheduler.add_sequence(sequence, now)
        free_tokens = self.spec.cache_tokens - dispatch.prompt_tokens
        if sequence.hidden_output_tokens > free_tokens:
            sequence.hidden_output_tokens = free_tokens
        if free_tokens <= 0:
            cause = (
                f"prompt_tokens={dispatch.prompt_tokens} leaves no room for output in "
                f"cache_tokens={self.spec.cache_tokens}"
            )
            self._finish(sequence, "failed", cause, now)
        elif dispatch.sampling.returns_token_data:
            cause = "a simulated engine has neither `logprobs` nor token IDs; use a real server"
            self._finish(sequence, "failed", cause, now, error_status=400)
        elif sequence.output_tokens >= sequence.hidden_output_tokens:
            self._complete(sequence, now)
        else:
            self._replan(now)

    def _offer_context(self, command: OfferContext) -> None:
        """Report the cached part of `command.prompt`. Its copies here become redundant."""
        device, loader = self.scheduler.cache, self.scheduler.loader
        caches = [device, loader.store.memory] if loader else [device]
        token_count = max(cache.match_prefix(command.prompt)[0] for cache in caches)
        for cache in [device] if loader and loader.store.tier.is_shared else caches:
            cache.release_path(command.prompt)
        self.reports.append(ContextOffered(self.spec.engine, command.attempt_id, token_count))

    def _raise_ceiling(self, sequence: Sequence, ceiling_ps: int, now: float) -> None:
        sequence.ceiling_ps = max(sequence.ceiling_ps, ceiling_ps)
        sequence.is_grant_requested = False
        sequence.requested_ps = 0
        # A sequence that is at work reads its new ceiling when it reaches the old one.
        if self._is_stalled(sequence):
            self._granted.append(sequence)
            self._replan(now)

    def _is_stalled(self, sequence: Sequence) -> bool:
        return (
            sequence.node is not None
            and not sequence.decode_event
            and not sequence.is_loading
            and sequence not in self.scheduler.prefilling
        )

    def _set_service(self, sequence: Sequence, attained_service_us: int, now: float) -> None:
        sequence.attained_service_us = attained_service_us
        if sequence.dispatch.attempt_id in self._suspended_ids:
            return
        rank = sequence.rank
        self.policy.update_service(sequence, now)
        if sequence.rank != rank:
            self.scheduler.update_rank(sequence)

    def _abort(self, sequence: Sequence, now: float) -> None:
        self._run_completed_steps(now)
        self._restore_sequence(sequence, now)
        self._interrupt_sequence(sequence, now)
        if not sequence.decode_event:
            sequence.max_wait_s = max(sequence.max_wait_s, now - sequence.wait_started_at)
        self._finish(sequence, "aborted", "stop", now)
        self._replan(now)

    def _handle_new_token(self, sequence: Sequence, now: float) -> None:
        """Continue or complete a sequence that has just left the batch with a new token."""
        if sequence.output_tokens >= sequence.hidden_output_tokens:
            self._complete(sequence, now)
            return
        if (
            sequence.service_ps >= sequence.review_service_ps
            or sequence.output_tokens >= sequence.review_output_tokens
        ):
            self.policy.review_sequence(sequence, now)
            self.scheduler.update_rank(sequence)
        self.scheduler.continue_sequence(sequence, now)

    def _complete(self, sequence: Sequence, now: float) -> None:
        sampling = sequence.dispatch.sampling
        is_cut = (
            sequence.output_tokens >= sampling.max_tokens
            and sequence.output_tokens != sampling.simulated_output_tokens
        ) or sequence.get_context_tokens() >= self.spec.cache_tokens
        self._finish(sequence, "completed", "length" if is_cut else "stop", now)

    def _finish(
        self,
        sequence: Sequence,
        outcome: Literal["completed", "aborted", "failed"],
        finish_reason: str,
        now: float,
        error_status: int | None = None,
    ) -> None:
        if sequence.decode_event:
            self._batch.settle(sequence)
        elif sequence.node is None:
            sequence.queue_s += now - sequence.queued_at
        report = sequence.build_finished(self._rng, now, outcome, finish_reason)
        report.error_status = error_status
        if outcome == "completed" and sequence.node is not None:
            segment = report.output_segment
            sequence.node = self.scheduler.cache.append_output(
                sequence.node, segment, count_tokens(segment), sequence.owner
            )
        self.scheduler.remove_sequence(sequence, now)
        del self.sequences[sequence.dispatch.attempt_id]
        self._streaming_count -= sequence.is_streaming
        self.reports.append(report)

    def _request_grant(self, sequence: Sequence, needed_ps: int, now: float) -> None:
        if not sequence.is_grant_requested:
            sequence.is_grant_requested = True
            sequence.requested_ps = needed_ps
            self.reports.append(sequence.build_progress(self._rng, now, sequence.reported_length))

    def _plan_steps(self, now: float) -> None:
        scheduler, batch = self.scheduler, self._batch
        batch.chunks = []
        self._steps_started_at = now
        self._step_count = 0
        self.next_event_at = math.inf
        if self._is_suspended:
            return
        while self._granted:
            if self._is_stalled(sequence := self._granted.pop()):
                scheduler.continue_sequence(sequence, now)
        if now >= scheduler.next_promotion_at:
            for sequence in scheduler.promote_overdue(now):
                checkpoint = sequence.build_progress(self._rng, now, sequence.reported_length)
                self.reports.append(checkpoint)
                self._finish(sequence, "aborted", WAIT_TIMEOUT_CAUSE, now)
        if step_count := scheduler.plan_steps(now):
            self._step_count = step_count
            self.next_event_at = now + batch.compute_duration_s(step_count)
            if scheduler.next_promotion_at < self.next_event_at:
                self._cut_steps(scheduler.next_promotion_at)
        if scheduler.loader is not None and scheduler.loader.next_event_at < self.next_event_at:
            if step_count:
                self._cut_steps(scheduler.loader.next_event_at)
            else:
                self.next_event_at = scheduler.loader.next_event_at
        if now >= self._next_status_at or scheduler.evicted_owners or not self.sequences:
            self._report_status(now)

    def _replan(self, now: float) -> None:
        """Plan again at the first step boundary from `now` on."""
        if not self._step_count or now <= self._steps_started_at:
            self._plan_steps(now)
        elif self._step_count > 1:
            self._cut_steps(now)

    def _find_current_step(self, now: float) -> tuple[int, float]:
        started_at = self._steps_started_at
        return self._batch.find_current_step(
            now - started_at, self._step_count, self.next_event_at - started_at
        )

    def _cut_steps(self, cut_at: float) -> None:
        """Drop the planned steps that start after `cut_at`."""
        if self._step_count > 1:
            self._step_count, duration_s = self._find_current_step(cut_at)
            self.next_event_at = max(self._steps_started_at + duration_s, cut_at)

    def _run_completed_steps(self, now: float) -> None:
        """Count every step that has ended by `now`, and keep the rest of the plan."""
        self.advance(now)
        if self._step_count > 1 and (completed_count := self._find_current_step(now)[0] - 1):
            self._steps_started_at += self._batch.compute_duration_s(completed_count)
            self._step_count -= completed_count
            self.scheduler.run_steps(completed_count)

    def _settle_all(self, now: float) -> list[Sequence]:
        self._run_completed_steps(now)
        for sequence in self.scheduler.running:
            if sequence.decode_event:
                self._batch.settle(sequence)
        return list(self.sequences.values())

    def _report_status(self, now: float) -> EngineStatus:
        scheduler = self.scheduler
        self._next_status_at = now + STATUS_INTERVAL_S
        running_tokens = scheduler.running_prompt_tokens
        status = EngineStatus(
            self.spec.engine,
            scheduler.cache.used_tokens + scheduler.held_output_tokens,
            len(scheduler.running),
            len(scheduler.waiting),
            scheduler.cache.pinned_tokens / running_tokens if running_tokens else 1.0,
            scheduler.evicted_owners,
        )
        scheduler.evicted_owners = []
        self.reports.append(status)
        return status
