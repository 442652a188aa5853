"""Times the steps of a stream whose server can withhold the tokens of a tool call."""

import math

from plas.engine.adapter.chunks import Completion

MIN_INTERVAL_S = 0.25
"""Wall seconds. A host reads its streams only periodically."""
INTERVAL_COUNT = 4


class StepTimer:
    """Any interval can hide tokens, so the shortest of `INTERVAL_COUNT` consecutive ones counts."""

    def __init__(self, time_scale: float) -> None:
        self._min_interval_s = MIN_INTERVAL_S * time_scale
        self._started_at = -math.inf
        self._token_count, self._tool_call_count = 0, -1
        self._steps_s: list[float] = []

    def record_output(self, completion: Completion, now: float) -> float | None:
        """Return the time of a step, once enough intervals without a new tool call have ended."""
        new_tokens = completion.token_count - self._token_count
        if now - self._started_at < self._min_interval_s or new_tokens <= 0:
            return None
        if len(completion.tool_calls) == self._tool_call_count:
            self._steps_s.append((now - self._started_at) / new_tokens)
        else:
            self._steps_s.clear()
        self._started_at, self._token_count = now, completion.token_count
        self._tool_call_count = len(completion.tool_calls)
        if len(self._steps_s) < INTERVAL_COUNT:
            return None
        step_s, self._steps_s = min(self._steps_s), []
        return step_s
