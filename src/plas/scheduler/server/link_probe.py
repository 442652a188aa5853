"""Measures whether the link to the store carries large messages, which no heartbeat shows."""

import asyncio
from collections import deque
from contextlib import suppress

from plas.protocol.settings import HEARTBEAT_INTERVAL_S
from plas.runtime.timers import compute_aligned_delay_s
from plas.scheduler.server.clock import WaitTimer
from plas.store.interface import Store, StorePermanentError, StoreUnavailableError

PROBE_BYTES = 16 << 10
"""Exceeds a jumbo frame."""
PROBE_INTERVAL_S = 1.0
ROUND_TRIPS_PER_PROBE = 4
"""After an idle period, TCP's slow start can need two round trips for each direction."""


class LinkProbe:
    """Every scheduler sends the same payload, with or without shards, so the durations compare.

    Those of commits would not: a large request would move its shard from one owner to the next.
    """

    def __init__(self, store: Store) -> None:
        self._store = store
        self._durations_s = deque([0.0, 0.0], maxlen=2)
        self._has_heartbeat = asyncio.Event()
        self._timer: WaitTimer | None = None
        """Started by the first probe since the last answered one, or since an outage."""
        self._heartbeat_count = 0
        """The heartbeats that have succeeded since the start of `_timer`."""

    async def run(self) -> None:
        try:
            while True:
                await self._has_heartbeat.wait()
                await self._send_probe()
                has_failed = self._timer is not None
                delay_s = HEARTBEAT_INTERVAL_S if has_failed else PROBE_INTERVAL_S
                await asyncio.sleep(compute_aligned_delay_s(delay_s, HEARTBEAT_INTERVAL_S))
        finally:
            self._stop_timer()

    def observe_heartbeat(self) -> None:
        self._heartbeat_count += 1
        self._has_heartbeat.set()

    def observe_outage(self) -> None:
        self._stop_timer()
        self._has_heartbeat.clear()

    def get_round_trip_s(self) -> float:
        """Return the round trip that would explain the probes. One slow answer does not count."""
        return max(min(self._durations_s), self._get_pending_s()) / ROUND_TRIPS_PER_PROBE

    async def _send_probe(self) -> None:
        if self._timer is None:
            self._timer, self._heartbeat_count = WaitTimer(), 0
        with suppress(StoreUnavailableError, StorePermanentError):  # Heartbeats report these.
            await self._store.echo_payload(bytes(PROBE_BYTES))
            if self._timer is not None:
                self._durations_s.append(self._timer.get_elapsed_s())
            self._stop_timer()

    def _stop_timer(self) -> None:
        if self._timer is not None:
            self._timer.close()
            self._timer = None

    def _get_pending_s(self) -> float:
        """Omit a stall of the store, which delays the heartbeats too."""
        if self._timer is None:
            return 0.0
        limit_s = (self._heartbeat_count + 0.5) * HEARTBEAT_INTERVAL_S
        return min(self._timer.get_elapsed_s(), limit_s)
