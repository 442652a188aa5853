"""What a client remembers of the calls that it has submitted."""

import asyncio
from collections import OrderedDict
from collections.abc import Iterator
from contextlib import contextmanager

MAX_CALL_MODEL_COUNT = 50_000

CallKey = tuple[str, str, str]
"""A tenant, a program ID and a call ID."""


class CallModels:
    """The models of recent calls, so that a read of one needs no other model's cell."""

    def __init__(self) -> None:
        self._models: OrderedDict[CallKey, dict[str | None, int]] = OrderedDict()
        """The number of submissions of each call, by model."""

    def record_model(self, key: CallKey, model: str | None) -> None:
        """A call ID has no model if its submissions name several, or if any names none."""
        counts = self._models.setdefault(key, {})
        counts[model] = counts.get(model, 0) + 1
        if len(self._models) > MAX_CALL_MODEL_COUNT:
            self._models.popitem(last=False)

    def remove_unnamed_submission(self, key: CallKey) -> None:
        """Undo one `record_model(key, None)`, for a submission that no model has admitted."""
        counts = self._models.get(key, {})
        if (count := counts.pop(None, 0)) > 1:
            counts[None] = count - 1

    def get_model(self, key: CallKey) -> str | None:
        counts = self._models.get(key, {})
        return next(iter(counts)) if len(counts) == 1 else None


class OpenSubmissions:
    """The submissions that have no definite response yet."""

    def __init__(self) -> None:
        self._end_futures: dict[CallKey, set[asyncio.Future[None]]] = {}

    @contextmanager
    def track_submission(self, key: CallKey) -> Iterator[None]:
        future = asyncio.get_running_loop().create_future()
        futures = self._end_futures.setdefault(key, set())
        futures.add(future)
        try:
            yield
        finally:
            future.set_result(None)
            futures.remove(future)
            if not futures:
                del self._end_futures[key]

    def list_end_futures(self, key: CallKey) -> list[asyncio.Future[None]]:
        """Omit those of other event loops, such as a parent process's, which never end."""
        loop = asyncio.get_running_loop()
        return [future for future in self._end_futures.get(key, ()) if future.get_loop() is loop]
