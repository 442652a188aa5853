"""What a client remembers of its calls, to admit and return each after its dependencies."""

import asyncio
from collections import OrderedDict
from collections.abc import Iterator, Sequence
from contextlib import contextmanager

CallKey = tuple[str, str, str]
"""A tenant, a program ID and a call ID."""

MAX_DEPENDENT_CALLS = 1 << 16
"""Beyond this many whose results have not been read, the oldest one's dependencies are dropped."""


class CallOrder:
    def __init__(self) -> None:
        self._end_futures: dict[CallKey, set[asyncio.Future[None]]] = {}
        self._dependency_ids: OrderedDict[CallKey, Sequence[str]] = OrderedDict()
        """Only of admitted calls, so they have no cycle."""

    @contextmanager
    def track_request(self, key: CallKey) -> Iterator[None]:
        """Enclose a request that submits the call, or that can return its result."""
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

    def record_dependencies(self, key: CallKey, dependency_ids: Sequence[str]) -> None:
        if dependency_ids:
            self._dependency_ids[key] = dependency_ids
            if len(self._dependency_ids) > MAX_DEPENDENT_CALLS:
                self._dependency_ids.popitem(last=False)

    async def wait_for_dependencies(self, key: CallKey) -> None:
        """Return once no request is open for a direct or indirect dependency of a final call.

        Those are final too, but their responses can be slower, as for a large result.
        """
        pending_ids = list(self._dependency_ids.get(key, ()))
        visited_ids = {key[2]}
        while pending_ids:
            if (call_id := pending_ids.pop()) not in visited_ids:
                visited_ids.add(call_id)
                dependency_key = key[0], key[1], call_id
                if futures := self.list_end_futures(dependency_key):
                    await asyncio.wait(futures)
                pending_ids += self._dependency_ids.get(dependency_key, ())
        self._dependency_ids.pop(key, None)
