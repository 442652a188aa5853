"""Buffers the shapes of completed calls while `plas workload record` polls for them."""

from collections import deque
from itertools import islice

from plas.protocol.calls import Call
from plas.protocol.failures import contain_statistics_errors
from plas.protocol.segments import SEGMENT_BYTES
from plas.protocol.statistics import RecordedCall, RecordedCalls
from plas.scheduler.state.entities import OpenCall

POLL_TIMEOUT_S = 30.0
"""Wall seconds without a poll after which the shard stops recording and frees the buffer."""
MAX_BUFFERED_CALLS = 20_000
LEADING_SEGMENT_COUNT = 8


class CallRecorder:
    def __init__(self, time_scale: float) -> None:
        self._is_recording = False
        self._timeout_s = POLL_TIMEOUT_S * time_scale
        self._polled_at = 0.0
        self._calls: deque[RecordedCall] = deque(maxlen=MAX_BUFFERED_CALLS)
        self._next_offset = 0

    @contain_statistics_errors
    def tick(self, now: float) -> None:
        if self._is_recording and now - self._polled_at > self._timeout_s:
            self._is_recording = False
            self._calls.clear()

    @contain_statistics_errors
    def record_call(self, call: OpenCall, result: Call, now: float) -> None:
        """Count the call even while not recording, so that a late poll learns what it missed."""
        self._next_offset += 1
        if not self._is_recording:
            return
        program, record = call.program, call.record
        self._calls.append(
            RecordedCall(
                tenant=program.tenant,
                program_id=program.program_id,
                call_id=record.call_id,
                index=record.index,
                parent=record.parent,
                depends_on=record.depends_on,
                submitted_at=record.admitted_at
                - (program.record.rejected_s if record.index == 1 else 0),
                completed_at=now,
                prompt_tokens=result.prompt_tokens,
                output_tokens=result.output_tokens,
                leading_segments=call.prompt[: LEADING_SEGMENT_COUNT * SEGMENT_BYTES],
                model=result.model,
                cached_tokens=result.cached_tokens,
                is_batch=program.record.is_batch,
            )
        )

    def read_calls(self, offset: int, now: float) -> RecordedCalls:
        """Return the calls from `offset` on, and keep recording. A negative offset means now."""
        self._is_recording, self._polled_at = True, now
        requested_count = max(0, self._next_offset - offset) if offset >= 0 else 0
        calls = list(islice(reversed(self._calls), requested_count))[::-1]
        return RecordedCalls(calls, self._next_offset, requested_count - len(calls))
