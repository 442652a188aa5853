"""The WAL positions that the standbys of a URL report themselves, which needs no privilege."""

import asyncio
from contextlib import suppress

from plas.store.interface import StoreUnavailableError

FLUSH_TIMEOUT_S = 5.0
BUSY_POLL_INTERVAL_S = 0.001


class StandbyPositions:
    def __init__(self) -> None:
        self._flush_lsns: dict[int, int] = {}
        """By the index of each reachable standby in the URL."""
        self._waiter_count = 0
        self._has_waiters = asyncio.Event()
        self._has_report = asyncio.Event()

    def record_flush(self, host_index: int, lsn: int | None) -> None:
        """`lsn` is None unless the host is a reachable standby."""
        if lsn is None:
            self._flush_lsns.pop(host_index, None)
        else:
            self._flush_lsns[host_index] = lsn
            self._has_report.set()

    async def wait_for_next_poll(self, host_index: int, idle_interval_s: float) -> None:
        """Return after `idle_interval_s`, or sooner if the host is a standby and a write waits."""
        if host_index not in self._flush_lsns:
            await asyncio.sleep(idle_interval_s)
        elif self._waiter_count:
            await asyncio.sleep(BUSY_POLL_INTERVAL_S)
        else:
            with suppress(TimeoutError):
                async with asyncio.timeout(idle_interval_s):
                    await self._has_waiters.wait()

    async def wait_for_flush(self, lsn: int, standby_count: int) -> None:
        """Raise `StoreUnavailableError` unless `standby_count` hosts flush `lsn` in time."""
        self._waiter_count += 1
        self._has_waiters.set()
        try:
            async with asyncio.timeout(FLUSH_TIMEOUT_S):
                while sum(flushed >= lsn for flushed in self._flush_lsns.values()) < standby_count:
                    self._has_report.clear()
                    await self._has_report.wait()
        except TimeoutError:
            raise StoreUnavailableError(
                f"the URL's other hosts have not flushed the commit; expected {standby_count} "
                "of them, or a role with pg_monitor, which sees every standby"
            ) from None
        finally:
            self._waiter_count -= 1
            if not self._waiter_count:
                self._has_waiters.clear()
