"""Tells a shard's next owner which calls without a client's ID have just lost their request.

A failed owner can have committed a result without sending it. Only the gateway knows that no client
has received it, so that a retry may claim it.
"""

from collections import deque

from plas.protocol.calls import AbandonCall
from plas.protocol.rpc import Connection

DETECTION_TIMEOUT_S = 10.0
"""A gateway notices the failure of an owner within this time."""
MAX_REPORT_COUNT = 10_000


class RecentAbandonments:
    def __init__(self) -> None:
        self._reports: deque[tuple[float, AbandonCall]] = deque(maxlen=MAX_REPORT_COUNT)
        self._has_owner = True

    def add(self, report: AbandonCall, now: float) -> None:
        self._drop_expired(now)
        self._reports.append((now, report))

    def handle_owner_change(self, connection: Connection | None, now: float) -> None:
        self._drop_expired(now)
        self._has_owner = connection is not None
        if connection is not None:
            for _ in range(len(self._reports)):  # This owner can also fail before its commit.
                _, report = self._reports.popleft()
                self._reports.append((now, report))
                connection.send(report)

    def _drop_expired(self, now: float) -> None:
        reports = self._reports
        while self._has_owner and reports and now - reports[0][0] > DETECTION_TIMEOUT_S:
            reports.popleft()
