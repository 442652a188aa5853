"""Finds the data that the disk has replaced by zeros, which no checksum of PostgreSQL reveals.

Zeros are also valid, so a scan only finds suspects, and a peer with the same history confirms them.
"""

import asyncio
import logging
import math
import time
from collections.abc import Callable
from typing import Any, ClassVar, Protocol

import psycopg

from plas.deploy.member.context import TICK_S, MemberContext, wait_until
from plas.deploy.member.database import Database
from plas.deploy.member.failover import Failover
from plas.deploy.member.peers import Peers
from plas.deploy.member.status import MemberStatus

MAX_PROMOTION_DELAY_S = 5.0
"""Applies to a scan and to each comparison."""
MAX_SCAN_AGE_S = 2.0
"""At a promotion, for a scan with `guards_promotion`."""

logger = logging.getLogger(__name__)


class Scan(Protocol):
    """Belongs to one run of PostgreSQL."""

    interval_s: ClassVar[float]
    guards_promotion: ClassVar[bool]
    """Whether it precedes every promotion, and its damage rules one out."""
    is_damaged: bool

    async def find_suspects(self, is_first: bool) -> bool:
        """Return whether there are any. `is_first` is true just after PostgreSQL's start."""

    async def compare_suspects(
        self, peer: psycopg.AsyncConnection[Any], is_comparable: Callable[[], bool]
    ) -> None:
        """Set `is_damaged` if `peer` has the data, and `is_comparable` still holds afterwards."""


class DamageCheck:
    """Runs one kind of scan at each start of PostgreSQL, and then periodically."""

    def __init__(
        self,
        context: MemberContext,
        peers: Peers,
        database: Database,
        failover: Failover,
        create_scan: Callable[[MemberContext, Database], Scan],
    ) -> None:
        self._context = context
        self._peers = peers
        self._database = database
        self._failover = failover
        self._create_scan = create_scan
        self._scan = create_scan(context, database)
        self._started_at: float | None = None
        self._remaining_names: set[str] = set()
        """The peers with which the current suspects have yet to be compared."""
        self._delays_step = False
        self._step_deadline = math.inf
        self._ended_at = math.inf
        """The time at which the last scan or comparison ended. It is infinite during a scan."""
        self._is_requested = False

    def delays_promotion(self) -> bool:
        if self._scan.guards_promotion:
            is_idle = self._find_peer() is None and not self._scan.is_damaged
            self._is_requested |= is_idle and time.monotonic() - self._ended_at > MAX_SCAN_AGE_S
            if self._scan.is_damaged or self._is_requested:
                return True
        return self._has_restarted() or (
            self._delays_step
            and self._find_peer() is not None
            and time.monotonic() < self._step_deadline
        )

    async def run(self) -> None:
        while True:
            await wait_until(self._is_due)
            if is_first := self._has_restarted():
                self._started_at = self._failover.status.database.started_at
                self._scan = self._create_scan(self._context, self._database)
            self._remaining_names = {peer.name for peer in self._context.peers}
            self._delays_step = is_first or self._scan.guards_promotion
            self._step_deadline = time.monotonic() + MAX_PROMOTION_DELAY_S
            self._ended_at, self._is_requested = math.inf, False
            # It is never awaited, because psycopg would wait for a paused peer to cancel a query.
            check = asyncio.create_task(self._check_data(is_first))
            try:
                await wait_until(self._is_due)
            finally:
                check.cancel()

    def _has_restarted(self) -> bool:
        return self._failover.status.database.started_at not in (None, self._started_at)

    def _is_due(self) -> bool:
        is_old = time.monotonic() - self._ended_at >= self._scan.interval_s
        return self._has_restarted() or self._is_requested or (is_old and not self._scan.is_damaged)

    def _list_comparable_peers(self) -> list[MemberStatus]:
        local = self._failover.status.database
        return [
            peer
            for peer in self._peers.get_statuses()
            if local.started_at == self._started_at  # A copy or a rewind can replace the files.
            and peer.database.started_at is not None
            and peer.database.system_id == local.system_id
            and peer.database.position[0] == local.position[0]
            and not (peer.database.promoted_at or local.promoted_at)
        ]

    def _find_peer(self) -> MemberStatus | None:
        """Return a remaining peer with this member's history, preferably the primary."""
        peers = [p for p in self._list_comparable_peers() if p.name in self._remaining_names]
        return max(peers, key=lambda peer: peer.database.state == "primary", default=None)

    async def _check_data(self, is_first: bool) -> None:
        scan, remaining_names = self._scan, self._remaining_names
        try:
            has_suspects = await scan.find_suspects(is_first)
        except (psycopg.Error, OSError) as error:
            logger.warning("cannot scan for zeroed data: %s", error)
            has_suspects = False
        self._record_step(scan)
        while has_suspects and remaining_names:
            self._step_deadline = math.inf
            while (peer := self._find_peer()) is None:
                await asyncio.sleep(TICK_S)
            self._step_deadline = time.monotonic() + MAX_PROMOTION_DELAY_S
            try:  # A standby can lag, so only the primary clears a suspect.
                await self._compare_suspects(scan, peer.name)
                has_suspects = peer.database.state != "primary"
            except (psycopg.Error, OSError) as error:
                logger.warning("cannot compare zeroed data with %s: %s", peer.name, error)
            remaining_names.remove(peer.name)
            self._record_step(scan)
        remaining_names.clear()

    async def _compare_suspects(self, scan: Scan, name: str) -> None:
        def is_comparable() -> bool:
            return any(peer.name == name for peer in self._list_comparable_peers())

        async with await self._database.connect(self._context.members[name], "postgres") as peer:
            await scan.compare_suspects(peer, is_comparable)

    def _record_step(self, scan: Scan) -> None:
        self._ended_at = time.monotonic()
        if scan.is_damaged:
            self._database.damaged_run = self._started_at
