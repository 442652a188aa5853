"""vLLM's scheduler with the order, pacing, preemption and cache reserve of `policy.batching`.

Before each step, the plugin decides which waiting requests start and how many tokens each prefill
gets. vLLM's own `schedule` then builds the step within those limits.
"""

import time
from typing import Any

import msgspec

from plas.policy import batching
from plas.protocol.priority import WAIT_TIMEOUT_CAUSE
from vllm_plugin.calls import Call
from vllm_plugin.compatibility import (
    AsyncScheduler,
    EngineCoreOutput,
    EngineCoreOutputs,
    Request,
    RequestError,
    RequestStatus,
)
from vllm_plugin.contexts import ContextIndex
from vllm_plugin.pacing import plan_token_limits
from vllm_plugin.protocol import FIELD_NAME, RequestOptions, WorkReport, decode_options

REVIEW_INTERVAL_STEPS = 16
"""Waiting requests are reviewed after this many steps, and whenever a request arrives or ends."""
GROWTH_TOKENS = 64
"""A request starts only if every running one can grow by this much without preempting it."""
CEILING_CAUSE = "the grant does not cover a recomputation"


class PlasScheduler(AsyncScheduler):
    def __init__(self, *arguments: Any, **options: Any) -> None:
        super().__init__(*arguments, **options)
        config = self.scheduler_config
        requirements = {
            "--scheduling-policy priority": config.policy == "priority",
            "--async-scheduling": config.async_scheduling,
            "--enable-chunked-prefill": config.enable_chunked_prefill,
            "a model without block-aligned Mamba layers": not self.need_mamba_block_aligned_split,
        }
        if missing := [name for name, is_met in requirements.items() if not is_met]:
            raise ValueError(f"the plas scheduler plugin requires {' and '.join(missing)}")
        self._pool = self.kv_cache_manager.block_pool
        self._contexts = ContextIndex(self._pool)
        self._calls: dict[Request, Call] = {}
        self._latest_options = RequestOptions()
        """The adapter's latest request, whose cost model and time scale apply to all requests."""
        self._model_time, self._wall_time = 0.0, time.monotonic()
        self._next_review_step = 0
        self._starting: set[Request] = set()
        """The waiting requests for which there is capacity."""
        self._token_limits: dict[Request, int] = {}
        self._final_outputs: dict[Request, EngineCoreOutput] = {}
        """The responses to requests that the plugin has ended since the last step."""

    def add_request(self, request: Request) -> None:
        if request.request_id in self.requests:  # This is further input of a streaming request.
            super().add_request(request)
            return
        try:
            options = decode_options(request.sampling_params and request.sampling_params.extra_args)
        except ValueError as error:
            self._add_call(request, RequestOptions())
            request_error = RequestError(code="validation_error", message=str(error))
            self._end_request(request, RequestStatus.FINISHED_ERROR, error=request_error)
            return
        self._add_call(request, options)
        for release in options.releases:
            self._contexts.release_context(release)
        if updates := dict(options.service_updates):
            for call in self._calls.values():
                if call.options.attempt_id in updates:
                    call.options.attained_service_us = updates[call.options.attempt_id]
                    call.update_level()
            self.waiting.remove_requests(())  # This restores the order of the heap.

    def schedule(self, *arguments: Any, **options: Any) -> Any:
        now = self._advance_clock()
        self._starting.difference_update(self.running)
        if self.current_step >= self._next_review_step:
            self._starting.clear()
            self._abort_timed_out(now)
            self._next_review_step = self.current_step + REVIEW_INTERVAL_STEPS
            if self.waiting:
                self._select_starting()
        prefilling, decoding = [self._calls[request].scheduling for request in self._starting], []
        for request in self.running:
            call = self._calls[request]
            if request.is_prefill_chunk:
                call.scheduling.prefill_tokens = request.num_tokens - request.num_computed_tokens
                prefilling.append(call.scheduling)
            else:
                decoding.append(call.scheduling)
                if request.priority == batching.PROMOTED_LEVEL:
                    call.update_level()
        self._token_limits = plan_token_limits(
            prefilling,
            decoding,
            self._latest_options.cost_model,
            self.max_num_scheduled_tokens,
            now,
        )
        return super().schedule(*arguments, **options)

    def update_from_output(self, *arguments: Any, **options: Any) -> Any:
        outputs = super().update_from_output(*arguments, **options)
        while self._final_outputs:
            request, output = self._final_outputs.popitem()
            outputs.setdefault(request.client_index, EngineCoreOutputs()).outputs.append(output)
        return outputs

    def _handle_blocked_waiting_request(self, request: Request) -> bool:
        """vLLM asks this of each waiting request. One that holds blocks has already started."""
        is_ready = super()._handle_blocked_waiting_request(request)
        can_start = request in self._starting and self._token_limits.get(request) != 0
        return bool(is_ready and (can_start or self._holds_kv_blocks(request)))

    def _reserve_prefill_lookahead(self, request: Request, position: int, token_count: int) -> Any:
        """This is vLLM's last adjustment of each request's token count."""
        token_count = min(token_count, self._token_limits.get(request, token_count))
        return super()._reserve_prefill_lookahead(request, position, token_count)

    def _update_after_schedule(self, scheduler_output: Any) -> None:
        for request_id, token_count in scheduler_output.num_scheduled_tokens.items():
            request = self.requests[request_id]
            position = request.num_computed_tokens
            if position < request.num_prompt_tokens or position + 1 < request.num_tokens:
                self._calls[request].record_prefill(position, token_count)
        super()._update_after_schedule(scheduler_output)

    def _preempt_request(self, request: Request, *arguments: Any, **options: Any) -> None:
        if not request.is_prefill_chunk:
            self._calls[request].wait_started_at = self._model_time
        self._next_review_step = 0
        super()._preempt_request(request, *arguments, **options)

    def _free_request(self, request: Request, *arguments: Any, **options: Any) -> tuple[Any, Any]:
        """The first result becomes the `kv_transfer_params` of the response."""
        report = self._build_report(request, None)
        attempt_id, self._next_review_step = self._calls.pop(request).options.attempt_id, 0
        if request.session_id and attempt_id is not None:
            block_groups = self.kv_cache_manager.get_blocks(request.request_id).blocks
            for index, group in enumerate(self.kv_cache_config.kv_cache_groups):
                self._contexts.record_context(
                    (request.session_id, attempt_id),
                    block_groups[index],
                    group.kv_cache_spec.block_size,
                )
        kv_parameters, encoder_parameters = super()._free_request(request, *arguments, **options)
        return (kv_parameters or {}) | report, encoder_parameters

    def _advance_clock(self) -> float:
        """Return the model time."""
        earlier_wall_time, self._wall_time = self._wall_time, time.monotonic()
        self._model_time += (self._wall_time - earlier_wall_time) * self._latest_options.time_scale
        return self._model_time

    def _add_call(self, request: Request, options: RequestOptions) -> None:
        now = self._advance_clock()
        if options.attempt_id is not None:
            self._latest_options = options
        scheduling = batching.create_request(
            request,
            options.priority,
            attained_service_us=options.attained_service_us,
            prompt_tokens=request.num_prompt_tokens,
            cost_model=self._latest_options.cost_model,
            now=now,
        )
        self._calls[request] = Call(
            options, scheduling, arrived_at=now, wait_started_at=now - options.waited_s
        )
        request.priority, self._next_review_step = scheduling.level, 0
        super().add_request(request)

    def _build_report(self, request: Request, abort_cause: str | None) -> dict[str, Any]:
        call = self._calls[request]
        service_us = call.compute_service_us(request.num_output_tokens)
        report = WorkReport(service_us, call.prefill_tokens, self.max_num_active_reqs, abort_cause)
        return {FIELD_NAME: msgspec.to_builtins(report)}

    def _abort_request(self, request: Request, cause: str) -> None:
        report = self._build_report(request, cause)
        self._end_request(request, RequestStatus.FINISHED_ABORTED, kv_transfer_params=report)

    def _end_request(self, request: Request, status: RequestStatus, **output_fields: Any) -> None:
        self.finish_requests(request.request_id, status)
        self._final_outputs[request] = EngineCoreOutput(
            request.request_id, [], finish_reason=request.get_finished_reason(), **output_fields
        )

    def _abort_timed_out(self, now: float) -> None:
        for request, call in list(self._calls.items()):
            is_decoding = request.status == RequestStatus.RUNNING and not request.is_prefill_chunk
            if not is_decoding and call.has_timed_out(now):
                self._abort_request(request, WAIT_TIMEOUT_CAUSE)

    def _select_starting(self) -> None:
        """Start waiting requests in rank order, and preempt for the first that does not fit.

        A victim ranks after that request, and nothing passes a request that does not fit. The
        victim therefore cannot take its capacity back, which rules out a preemption loop.
        """
        free_blocks = self._pool.get_num_free_blocks() - self._inflight_prefill_reserved_blocks()
        last = max(self.running, default=None)
        for request in self.waiting:
            if self._is_blocked_waiting_status(request.status):
                continue
            hit, cached_tokens, _ = self.kv_cache_manager.get_computed_blocks(request)
            free_blocks -= self._request_remaining_blocks(request)
            free_blocks += sum(block.ref_cnt > 0 for blocks in hit.blocks for block in blocks)
            if last is not None and not self._has_capacity(request, last, free_blocks):
                if request < last and last in self.running and not self.deferred_frees:
                    self.running.remove(last)
                    self._preempt_request(last, time.monotonic(), self.requires_kv_delivery)
                return
            call = self._calls[request]
            if request.num_preemptions and call.can_exceed_ceiling(cached_tokens):
                self._abort_request(request, CEILING_CAUSE)
                return
            call.scheduling.prefill_tokens = request.num_tokens - cached_tokens
            self._starting.add(request)
            last = request if last is None else max(last, request)

    def _has_capacity(self, request: Request, last_running: Request, free_blocks: int) -> bool:
        """Return whether `request` can start, if that leaves `free_blocks`."""
        batch_size = len(self.running) + len(self._starting)
        reserved_tokens = GROWTH_TOKENS * batch_size + batching.compute_reserved_tokens(
            request.priority, last_running.priority, self._pool.num_gpu_blocks * self.block_size
        )
        has_slot = batch_size < self.max_num_active_reqs
        return bool(has_slot and free_blocks * self.block_size >= reserved_tokens)
