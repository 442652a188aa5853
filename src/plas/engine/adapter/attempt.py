"""An attempt on a real server: its requests, its output and its service under the cost model."""

import math
from typing import Any, Literal

import msgspec

from plas.engine.adapter.chunks import Chunk, Completion
from plas.engine.adapter.requests import Conversation
from plas.protocol.chat import build_output_segment
from plas.protocol.cost_model import compute_service_s
from plas.protocol.engines import Dispatch, Finished, Progress, Work

Outcome = Literal["completed", "aborted", "failed", "lost"]


def compute_call_service_us(prompt_tokens: int, cached_tokens: int, output_tokens: int) -> int:
    return math.ceil(compute_service_s(prompt_tokens, cached_tokens, output_tokens) * 1e6)


class Request(msgspec.Struct):
    """One HTTP request. An attempt that is preempted makes several."""

    body: dict[str, Any]
    max_prompt_tokens: int
    max_tokens: int
    completion: Completion | None = None
    """None until the request is sent."""

    def bound_service_us(self) -> int:
        """Return the service if nothing is cached and the output reaches `max_tokens`."""
        usage = self.completion and self.completion.usage
        prompt_tokens = usage.prompt_tokens if usage else self.max_prompt_tokens
        return compute_call_service_us(prompt_tokens, 0, self.max_tokens)

    def get_stop_sequence(self) -> str | None:
        """Return the matched string if it is one of `stop`, and not the chat template's own."""
        stops = self.body.get("stop") or []
        matched = self.completion.stop_sequence if self.completion else None
        return matched if matched in ([stops] if isinstance(stops, str) else stops) else None


class Attempt:
    def __init__(self, dispatch: Dispatch, can_continue: bool, now: float) -> None:
        self.dispatch = dispatch
        self.can_continue = can_continue
        self.attained_service_us = dispatch.attained_service_us
        self.ceiling_us = dispatch.ceiling_us
        self.is_streaming = dispatch.is_streaming
        self.conversation: Conversation | None = None
        self.request: Request | None = None
        self.progressed_at = now - dispatch.waited_s
        self.reported_at = now
        self.was_promoted = False
        # The totals of the requests that have ended.
        self.text = dispatch.resumed_text if can_continue else ""
        self.service_us = self.prefill_tokens = self.decode_tokens = 0
        self.queue_s = 0.0
        self._cached_tokens = 0
        self._prompt_tokens: int | None = None
        self.arrived_at = self._queued_at = now
        self._max_wait_s = dispatch.waited_s
        self._reported_length = len(self.text)

    @property
    def completion(self) -> Completion | None:
        return self.request.completion if self.request else None

    def count_remaining_tokens(self) -> int:
        resumed_tokens = self.dispatch.resumed_tokens if self.can_continue else 0
        return self.dispatch.sampling.max_tokens - resumed_tokens - self.decode_tokens

    def compute_missing_grant_us(self) -> int:
        """Return how far the ceiling is below what the unsent request could cost."""
        if self.request is None or self.completion is not None:
            return 0
        return max(0, self.service_us + self.request.bound_service_us() - self.ceiling_us)

    def start_request(self, now: float) -> None:
        assert self.request is not None
        self.request.completion = Completion()
        self.queue_s += now - self._queued_at

    def add_chunk(self, chunk: Chunk) -> None:
        completion = self.completion
        assert completion is not None
        completion.add_chunk(chunk)
        # A continuation would lack the reasoning, and the server could parse its text as such.
        if completion.has_reasoning and not self._reported_length and not self.text:
            self.can_continue = False

    def record_progress(self, now: float) -> None:
        self._max_wait_s = max(self._max_wait_s, now - self.progressed_at)
        self.progressed_at = now

    def settle_request(self, is_complete: bool, now: float) -> None:
        """Add the request to the totals.

        Only a complete response states the work. A server can work on after a disconnect, so any
        other request costs its bound.
        """
        request, completion, self.request = self.request, self.completion, None
        if request is None or completion is None:
            return
        usage, service_us = completion.usage, request.bound_service_us()
        if usage is not None:
            cached_tokens = usage.get_cached_tokens()
            self.prefill_tokens += usage.prompt_tokens - cached_tokens
            if self._prompt_tokens is None:
                # The prompt of a continuation ends with the earlier output.
                earlier_tokens = self.dispatch.sampling.max_tokens - self.count_remaining_tokens()
                self._prompt_tokens = max(1, usage.prompt_tokens - earlier_tokens)
                self._cached_tokens = min(cached_tokens, self._prompt_tokens)
            if is_complete:
                service_us = compute_call_service_us(
                    usage.prompt_tokens, cached_tokens, usage.completion_tokens
                )
        self.service_us += max(service_us, _estimate_service_us(completion))
        self.decode_tokens += completion.count_tokens()
        self.text += completion.text
        self._queued_at = now

    def build_work(self) -> Work:
        return Work(*self._get_totals())

    def has_unreported_text(self) -> bool:
        return len(self._get_checkpoint_text()) > self._reported_length

    def build_progress(self, now: float, has_whole_text: bool = False) -> Progress:
        text = self._get_checkpoint_text()
        offset = 0 if has_whole_text else self._reported_length
        self._reported_length, self.reported_at = len(text), now
        progress = Progress(*self._get_totals(), offset, text[offset:])
        if self.request is not None and self.compute_missing_grant_us():
            progress.needs_grant, progress.prefill_us = True, self.request.bound_service_us()
        return progress

    def build_finished(self, outcome: Outcome, reason: str, now: float) -> Finished:
        """Settle the open request, and describe the end of the attempt."""
        is_complete = outcome == "completed"
        tool_calls = self.completion.encode_tool_calls() if self.completion and is_complete else b""
        stop_sequence = self.request.get_stop_sequence() if self.request else None
        self.settle_request(is_complete, now)
        text = self.text if is_complete or self.can_continue else ""
        return Finished(
            *self._get_totals(),
            outcome,
            text,
            build_output_segment(text, tool_calls),
            "tool_calls" if tool_calls and reason == "stop" else reason,
            self._cached_tokens,
            now - self.arrived_at,
            self.queue_s,
            max(self._max_wait_s, now - self.progressed_at),
            self.was_promoted,
            tool_calls,
            self._prompt_tokens,
            None if tool_calls else stop_sequence,
        )

    def _get_totals(self) -> tuple[int, int, int, int, int]:
        """Return the fields of `Work`."""
        completion = self.completion or Completion()
        return (
            self.dispatch.engine,
            self.dispatch.attempt_id,
            self.service_us + _estimate_service_us(completion),
            self.prefill_tokens,
            self.decode_tokens + completion.count_tokens(),
        )

    def _get_checkpoint_text(self) -> str:
        """Output that a retry could not continue is withheld, so that no stream contradicts it."""
        if not self.can_continue:
            return ""
        return self.text + (self.completion.text if self.completion else "")


def _estimate_service_us(completion: Completion) -> int:
    """Return a lower bound: the decode of the deltas so far, with no prompt."""
    return compute_call_service_us(0, 0, completion.delta_count) if completion.delta_count else 0
