"""A maximum over a sliding window of time."""

from typing import Self


class RecentMaximum:
    """The maximum of the values that were recorded in the last `window_s`."""

    def __init__(self, window_s: float) -> None:
        self.window_s = window_s
        self._samples: list[tuple[int, float]] = []
        """Values in descending order, each with the last time at which it was recorded."""

    @classmethod
    def restore(cls, window_s: float, value: int, superseded_at: float | None, now: float) -> Self:
        """`value` and `superseded_at` are the result of `build_record`."""
        recent = cls(window_s)
        recent.record_value(value, min(superseded_at or now, now))
        recent.record_value(0, now)
        return recent

    def record_value(self, value: int, now: float) -> None:
        samples = [s for s in self._samples if s[0] > value and now - s[1] < self.window_s]
        self._samples = [*samples, (value, now)]

    def get_maximum(self) -> int:
        return self._samples[0][0] if self._samples else 0

    def build_record(self) -> tuple[int, float | None]:
        """Return the maximum, and when it was last recorded unless it is the latest value."""
        return self.get_maximum(), self._samples[0][1] if len(self._samples) > 1 else None
