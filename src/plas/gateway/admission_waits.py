"""The deadlines of the requests whose batch programs wait for admission at a shard."""

from collections.abc import Callable

from plas.gateway.http.server import compute_connection_limit
from plas.gateway.pending import Operation
from plas.gateway.timers import TimerWheel
from plas.runtime.config import GatewaySettings

MAX_LIMIT_SHARE = 0.25
"""Of each of the gateway's limits. The rest stays for interactive and for admitted programs."""


class AdmissionWaits:
    def __init__(self, on_timeout: Callable[[Operation], None]) -> None:
        self._on_timeout = on_timeout
        self._timers = TimerWheel(self._end_wait)
        self._waits: dict[Operation, tuple[set[Operation], int]] = {}
        """The timer slot and the buffered bytes of each."""
        self._buffered_bytes = 0
        self._is_draining = False

    def add(self, operation: Operation, settings: GatewaySettings) -> None:
        """Call `on_timeout` at the operation's deadline, or at once if too many wait."""
        self.discard(operation)
        connection_limit = settings.connection_count or compute_connection_limit()
        share = max(
            (len(self._waits) + 1) / min(settings.pending_request_count, connection_limit),
            (self._buffered_bytes + operation.buffered_bytes) / settings.buffered_bytes,
        )
        if share > MAX_LIMIT_SHARE or self._is_draining:
            self._on_timeout(operation)
            return
        timeout_s = operation.get_admission_timeout_s()
        timer_slot = set() if timeout_s is None else self._timers.add(operation, max(timeout_s, 0))
        self._waits[operation] = (timer_slot, operation.buffered_bytes)
        self._buffered_bytes += operation.buffered_bytes

    def discard(self, operation: Operation) -> None:
        if (wait := self._waits.pop(operation, None)) is not None:
            wait[0].discard(operation)
            self._buffered_bytes -= wait[1]

    def drain(self) -> None:
        self._is_draining = True
        for operation in list(self._waits):
            self._end_wait(operation)

    def _end_wait(self, operation: Operation) -> None:
        self.discard(operation)
        self._on_timeout(operation)
