"""Flow control for results: while a shard's store is behind, they wait on their engine host."""

from collections import OrderedDict
from collections.abc import Container, Iterable, Iterator

from plas.protocol.engines import Finished
from plas.protocol.message_sizes import measure_finished

WINDOW_BYTES = 2 << 20
MAX_SMALL_RESULT_BYTES = 64 << 10


class _Window:
    def __init__(self) -> None:
        self.sent_bytes = 0
        self.held_results: OrderedDict[int, Finished] = OrderedDict()

    def reserve(self, size_bytes: int) -> bool:
        if self.sent_bytes and self.sent_bytes + size_bytes > WINDOW_BYTES:
            return False
        self.sent_bytes += size_bytes
        return True


class ResultWindow:
    """Limits the results of one generation that have been sent and not acknowledged.

    Small and large results each have `WINDOW_BYTES`, so no small one waits behind a large one. An
    empty window takes a result of any size.
    """

    def __init__(self) -> None:
        self.held_bytes = 0
        self._small, self._large = _Window(), _Window()

    def offer_result(self, result: Finished, has_lease: bool) -> bool:
        """Return whether `result` can be sent now. If not, `take_sendable` yields it later.

        An owner without a store gives no lease, and then gets no large result.
        """
        size_bytes = measure_finished(result)
        window = self._small if size_bytes <= MAX_SMALL_RESULT_BYTES else self._large
        is_open = not window.held_results and (has_lease or window is self._small)
        if is_open and window.reserve(size_bytes):
            return True
        window.held_results[result.attempt_id] = result
        self.held_bytes += size_bytes
        return False

    def take_sendable(self, has_lease: bool) -> Iterator[Finished]:
        for window in (self._small, self._large) if has_lease else (self._small,):
            while window.held_results:
                size_bytes = measure_finished(next(iter(window.held_results.values())))
                if not window.reserve(size_bytes):
                    break
                self.held_bytes -= size_bytes
                yield window.held_results.popitem(last=False)[1]

    def has_large(self) -> bool:
        return bool(self._large.sent_bytes or self._large.held_results)

    def measure_held_large(self, attempt_ids: Iterable[int]) -> int:
        results = filter(None, map(self._large.held_results.get, attempt_ids))
        return sum(map(measure_finished, results))

    def find_last_large(self, excluded_ids: Container[int]) -> Finished | None:
        results = reversed(self._large.held_results.values())
        return next((item for item in results if item.attempt_id not in excluded_ids), None)

    def remove_result(self, result: Finished) -> None:
        """Forget `result`, which has been offered."""
        size_bytes = measure_finished(result)
        window = self._small if size_bytes <= MAX_SMALL_RESULT_BYTES else self._large
        if window.held_results.pop(result.attempt_id, None) is None:
            window.sent_bytes -= size_bytes
        else:
            self.held_bytes -= size_bytes
