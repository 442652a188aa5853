"""What a client remembers of the calls that it has submitted."""

import asyncio
from collections.abc import Iterator
from contextlib import contextmanager

CallKey = tuple[str, str, str]
"""A tenant, a program ID and a call ID."""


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
