"""An attempt on a real server: its requests, their service and its reports."""

import math
from typing import Literal

from plas.engine.adapter.conversation import TEMPLATE_TOKENS, Conversation
from plas.engine.adapter.output import Output
from plas.engine.adapter.runs import TokenClock
from plas.policy import batching
from plas.protocol.chat import build_output_segment
from plas.protocol.cost_model import DEFAULT_COST_MODEL, CostModel
from plas.protocol.engines import Dispatch, Finished, Outcome, Progress, Work

WorkExtent = Literal[
    "complete",  # The response is complete.
    "none",  # The server did not receive the request.
    "oversized",  # Status 4xx with the message of a context overflow, which needs no prefill.
    "rejected",  # Another 4xx. vLLM also answers 400 if its parser fails on the output.
    "elapsed",  # The server failed the request, so it has stopped working on it.
    "unknown",  # The connection ended, and the server can go on to the end of the output.
]
"""How much work a request that has ended can have received."""

MAX_PREFILL_SPEED = 100
"""The assumed limit of a server's prefill rate, as a multiple of the default cost model's."""


def compute_call_service_us(prompt_tokens: int, cached_tokens: int, output_tokens: int) -> int:
    """Return the service of a call as a count of work, which is the same on every server."""
    service_s = DEFAULT_COST_MODEL.compute_service_s(prompt_tokens, cached_tokens, output_tokens)
    return math.ceil(service_s * 1e6)


class Attempt:
    """`context_tokens` is the most that a prompt and its output can have on the server."""

    __slots__ = (
        "_bound_us",
        "_cached_tokens",
        "_context_tokens",
        "_decode_tokens",
        "_first_token_s",
        "_prefill_bound_us",
        "_prefill_tokens",
        "_prompt_tokens",
        "_queue_s",
        "_reported_tokens",
        "_step_overhead_us",
        "_unconfirmed_us",
        "arrived_at",
        "attained_service_us",
        "cached_share",
        "ceiling_us",
        "clock",
        "conversation",
        "dequeued_at",
        "dispatch",
        "has_requested_limit",
        "is_streamed",
        "is_streaming",
        "last_extent",
        "max_tokens",
        "output",
        "preemption_count",
        "queued_at",
        "reported_at",
        "scheduling",
        "sent_rank",
        "service_us",
        "unchecked_preemption_count",
        "was_overdue",
        "was_refused",
        "was_rejected",
    )

    def __init__(
        self, dispatch: Dispatch, cost_model: CostModel, context_tokens: int, now: float
    ) -> None:
        self.dispatch = dispatch
        self.scheduling = batching.create_request(
            dispatch.attempt_id,
            dispatch.priority,
            attained_service_us=dispatch.attained_service_us,
            prompt_tokens=dispatch.prompt_tokens,
            cost_model=cost_model,
            now=now,
        )
        self.attained_service_us = dispatch.attained_service_us
        self.ceiling_us = dispatch.ceiling_us
        self.is_streaming = dispatch.is_streaming
        """A client waits for previews."""
        self.is_streamed = dispatch.is_streaming or dispatch.sampling.is_streamed
        """The server is asked for a stream."""
        self.conversation: Conversation | None = None
        self.max_tokens: int | None = None
        """That of its requests. With None, only the context limits the output."""
        self.has_requested_limit = True
        """The client has chosen a `max_tokens`."""
        self.sent_rank = 0
        """The `Request.rank` of the current request."""
        self.dequeued_at = -math.inf
        """The request is known to have run at some time since this one."""
        self.was_overdue = self.was_rejected = False
        self.was_refused = False
        """A server that is still alive has aborted its last request, or answered 429 or 503."""
        self.preemption_count = self.unchecked_preemption_count = 0
        """The current request has had at most their sum. The server's counter shows the first, and
        its next value replaces the second."""
        self.cached_share = 0.0
        """The estimated cached part of the current request's prompt."""
        self.clock = TokenClock(now - dispatch.waited_s, dispatch.waited_s)
        self.output = Output(dispatch, self.clock)
        self.arrived_at = self.queued_at = self.reported_at = now
        self.last_extent: WorkExtent = "none"
        # The totals of the requests that have ended.
        self.service_us = self._unconfirmed_us = self._prefill_tokens = self._decode_tokens = 0
        self._context_tokens = context_tokens
        self._step_overhead_us = int(cost_model.step_overhead_s * 1e6)
        self._bound_us = 0
        """The most service that the current request can get."""
        self._prefill_bound_us = 0
        self._prompt_tokens: int | None = None
        self._cached_tokens = self._reported_tokens = 0
        self._queue_s = 0.0
        self._first_token_s: float | None = None

    def update_level(self) -> int:
        """Recompute and return the attempt's level in `policy.batching`."""
        self.scheduling.level = batching.compute_level(
            self.scheduling, self.attained_service_us + self.service_us, self.count_decode_tokens()
        )
        return self.scheduling.level

    def has_started_stream(self) -> bool:
        """Return whether a client has seen output, which another request can contradict."""
        return self.is_streaming and self.output.completion.has_output

    def count_decode_tokens(self) -> int:
        return self._decode_tokens + self.output.completion.token_count

    def count_max_output_tokens(self) -> int:
        max_tokens = self.max_tokens or self._context_tokens
        if self.conversation is not None and self.conversation.has_exact_max_tokens:
            return min(max_tokens, self._context_tokens)
        return max_tokens

    def count_max_prompt_tokens(self) -> int:
        """The conversation must be loaded."""
        assert self.conversation is not None
        return min(
            self.conversation.max_prompt_tokens or self._context_tokens, self._context_tokens
        )

    def bound_prompt_tokens(self, model: str) -> int:
        """Return `count_max_prompt_tokens`, lowered by the usage of the prompt that it extends."""
        conversation, token_count = self.conversation, self.count_max_prompt_tokens()
        assert conversation is not None
        count, max_tokens = conversation.count, conversation.max_prompt_tokens
        if max_tokens and count.usage_inputs == self._list_usage_inputs(conversation, model):
            return min(token_count, max_tokens - count.usage_excess_tokens)
        return token_count

    def record_prompt_usage(self, model: str) -> None:
        conversation, usage = self.conversation, self.output.completion.usage
        if conversation and conversation.max_prompt_tokens and usage and usage.prompt_tokens:
            count = conversation.count
            count.usage_inputs = self._list_usage_inputs(conversation, model)
            excess_tokens = conversation.max_prompt_tokens - usage.prompt_tokens - TEMPLATE_TOKENS
            count.usage_excess_tokens = max(0, excess_tokens)

    def _list_usage_inputs(self, conversation: Conversation, model: str) -> tuple[object, ...]:
        return model, conversation.variant_model, self.dispatch.sampling.options, conversation.tools

    def prepare_request(self) -> None:
        """Bound the service of the next request."""
        max_prompt_tokens = self.count_max_prompt_tokens()
        self._bound_us = self._bound_service_us(max_prompt_tokens)
        self._prefill_bound_us = compute_call_service_us(max_prompt_tokens, 0, 1)

    def needs_grant(self) -> bool:
        """Return whether the ceiling is below what the next request could cost."""
        return self._bound_request_us() > self.compute_unused_grant_us()

    def compute_unused_grant_us(self) -> int:
        return self.ceiling_us - self.service_us - self._unconfirmed_us

    def start_request(self, now: float) -> None:
        self._queue_s += now - self.queued_at
        self.was_refused = False

    def record_progress(self, now: float) -> None:
        if self._first_token_s is None:
            self._first_token_s = now - self.arrived_at
        self.clock.record_token(now)

    def settle_request(self, extent: WorkExtent, elapsed_us: int, confirmed_tokens: int) -> None:
        """Add the request to the totals.

        `elapsed_us` is the service of the request's duration, at the server's estimated speed.
        `confirmed_tokens` is output that only the server's load reports have shown.
        """
        completion = self.output.completion
        usage, token_count = completion.usage, completion.token_count
        prompt_tokens = usage.prompt_tokens if usage else self.dispatch.prompt_tokens
        reported_tokens = usage.get_cached_tokens() if usage else None
        estimated_tokens = int(self.cached_share * prompt_tokens)
        cached_tokens = estimated_tokens if reported_tokens is None else reported_tokens
        if usage is None:
            bound_us = self._bound_us
        elif extent == "complete":
            bound_us = compute_call_service_us(prompt_tokens, reported_tokens or 0, token_count)
        else:
            bound_us = min(self._bound_us, self._bound_service_us(prompt_tokens))
        service_us = 0
        if token_count or extent == "complete":
            service_us = compute_call_service_us(prompt_tokens, cached_tokens, token_count)
            # An incomplete request has had no chance to report its cached tokens.
            skipped_tokens = (reported_tokens or 0) if extent == "complete" else cached_tokens
            self._prefill_tokens += prompt_tokens - skipped_tokens
        elif extent != "unknown":
            bound_us = min(bound_us, self._bound_failure_us(extent, elapsed_us))
        elif confirmed_tokens:  # Its prompt can have been cached.
            decode_us = compute_call_service_us(prompt_tokens, prompt_tokens, confirmed_tokens)
            service_us = min(decode_us, bound_us)
        self.service_us += service_us
        self._unconfirmed_us += max(0, bound_us - service_us)
        if extent == "complete" and usage is not None:
            self._unconfirmed_us += self._bound_recomputes_us(prompt_tokens + token_count)
        elif extent not in ("none", "oversized"):
            self._unconfirmed_us += self._bound_request_us() - self._bound_us
        self.preemption_count = self.unchecked_preemption_count = 0
        self._decode_tokens += token_count
        self._bound_us, self.last_extent = 0, extent
        if usage is not None:
            self._prompt_tokens = max(1, prompt_tokens)
            self._cached_tokens = min(reported_tokens or 0, self._prompt_tokens)

    def build_work(self, now: float) -> Work:
        return Work(*self._get_totals(), waited_s=now - self.clock.progressed_at)

    def has_unreported_output(self) -> bool:
        return self.count_decode_tokens() > self._reported_tokens

    def build_progress(self, now: float, *, from_start: bool = False) -> Progress:
        output = self.output
        if from_start:
            output.rewind_deltas()
        output_tokens = output.completion.token_count
        progress = Progress(*self._get_totals(), 0, "", output_tokens=output_tokens)
        self._reported_tokens, self.reported_at = progress.decode_tokens, now
        progress.waited_s = now - self.clock.progressed_at
        if output_tokens:
            progress.cached_tokens = int(self.cached_share * self.dispatch.prompt_tokens)
        if (usage := output.completion.usage) is not None and usage.prompt_tokens:
            progress.prompt_tokens = usage.prompt_tokens
            reported_tokens = usage.get_cached_tokens()
            estimated_tokens = int(self.cached_share * usage.prompt_tokens)
            progress.cached_tokens = (
                estimated_tokens if reported_tokens is None else reported_tokens
            )
        elif (timings := output.completion.timings) is not None and timings.prompt_n:
            progress.prompt_tokens = timings.cache_n + timings.prompt_n
            progress.cached_tokens = timings.cache_n
        if self.is_streaming:
            progress.continues_deltas = output.has_streamed_output()
            progress.deltas = output.take_deltas() or None
        if self.needs_grant():
            progress.needs_grant = True
            progress.prefill_us = self._unconfirmed_us + self._bound_request_us()
        return progress

    def build_finished(self, outcome: Outcome, reason: str, now: float) -> Finished:
        """Describe the end of the attempt, whose requests have all been settled."""
        output = self.output
        text = output.completion.text + output.completion.refusal
        tool_calls = output.encode_tool_calls()
        is_continuation = self.conversation is not None and self.conversation.is_continued()
        return Finished(
            engine=self.dispatch.engine,
            attempt_id=self.dispatch.attempt_id,
            service_us=self.service_us,
            prefill_tokens=self._prefill_tokens,
            decode_tokens=self._decode_tokens,
            outcome=outcome,
            text=text,
            output_segment=build_output_segment(text, tool_calls),
            finish_reason=reason,
            cached_tokens=self._cached_tokens,
            engine_s=now - self.arrived_at,
            queue_s=self._queue_s,
            max_wait_s=max(self.clock.max_wait_s, now - self.clock.progressed_at),
            was_promoted=self.dispatch.priority.overdue_in_s is not None,
            tool_calls=tool_calls,
            prompt_tokens=self._prompt_tokens,
            stop_sequence=self._get_stop_sequence(),
            reasoning=output.completion.reasoning,
            unconfirmed_service_us=self._unconfirmed_us,
            first_token_s=self._first_token_s,
            output_tokens=output.completion.final_token_count or output.completion.token_count,
            details=output.encode_details(is_continuation),
            was_rejected=self.was_rejected,
            variant=self.dispatch.variant,
            token_data=output.encode_token_data() if outcome == "completed" else b"",
        )

    def _bound_service_us(self, prompt_tokens: int) -> int:
        """Return the service if nothing is cached and the output reaches its limit."""
        return compute_call_service_us(prompt_tokens, 0, self.count_max_output_tokens())

    def _bound_request_us(self) -> int:
        """Return `_bound_us` plus the recomputes so far."""
        if not (self.preemption_count or self.unchecked_preemption_count):
            return self._bound_us
        completion = self.output.completion
        if completion.usage is not None:  # A stream shows its context.
            context_tokens = completion.usage.prompt_tokens + completion.token_count
        else:
            context_tokens = self.count_max_prompt_tokens() + self.count_max_output_tokens()
        return self._bound_us + self._bound_recomputes_us(context_tokens)

    def _bound_recomputes_us(self, context_tokens: int) -> int:
        recompute_us = compute_call_service_us(min(context_tokens, self._context_tokens), 0, 1)
        return (self.preemption_count + self.unchecked_preemption_count) * recompute_us

    def _bound_failure_us(self, extent: WorkExtent, elapsed_us: int) -> int:
        """Return the most service of a request that the server has failed without any output."""
        if extent == "none":
            return 0
        work_us = max(0, elapsed_us - self._step_overhead_us)  # Any work needs a step.
        if extent == "oversized":
            return work_us
        prefill_us = min(self._prefill_bound_us, MAX_PREFILL_SPEED * work_us)
        return prefill_us + (elapsed_us if extent == "elapsed" else work_us)

    def _get_totals(self) -> tuple[int, int, int, int, int]:
        """Return the fields of `Work`, with a lower bound for the open request."""
        completion = self.output.completion
        service_us = self.service_us
        if completion.token_count:
            prompt_tokens = completion.usage.prompt_tokens if completion.usage else 1
            service_us += compute_call_service_us(
                prompt_tokens, prompt_tokens, completion.token_count
            )
        return (
            self.dispatch.engine,
            self.dispatch.attempt_id,
            service_us,
            self._prefill_tokens,
            self.count_decode_tokens(),
        )

    def _get_stop_sequence(self) -> str | None:
        """Return the string of `stop` that ended the output, unless a whole tool call did."""
        matched = self.output.completion.stop_sequence
        if matched is None or self.conversation is None or self.output.ends_with_whole_tool_call():
            return None
        return matched if self.conversation.has_stop_sequence(matched) else None
