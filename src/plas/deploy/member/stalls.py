"""Detects a database that Patroni cannot bring back by itself."""

import asyncio
import logging
import time
from collections.abc import Callable
from contextlib import suppress
from enum import Enum, auto

import psutil

from plas.deploy.member.database import Database
from plas.deploy.member.failover import Failover

CHECK_INTERVAL_S = 0.25
RESTART_CHECK_COUNT = 20
DISCARD_CHECK_COUNT = 80
SPACE_CHECK_INTERVAL_S = 5.0
SUCCESSOR_TIMEOUT_S = 30.0
MIN_PROCESS_AGE_S = 2.0
"""A younger process can belong to a server that fails and is restarted in a loop."""

logger = logging.getLogger(__name__)


class Stall(Enum):
    CANNOT_START = "PostgreSQL does not start and there is no primary; restarting Patroni"
    DEPOSED = "another member has become the primary; restarting Patroni"
    DISK_FULL = "the disk is full; stopping PostgreSQL until there is free space"
    DAMAGED = "the data is damaged; letting a standby take over, and copying its data"
    DAMAGED_STANDBY = "the data is damaged; copying the primary's data"
    CANNOT_FOLLOW = "recovery makes no progress; copying the primary's data"
    UNCONFIRMED_TIMELINE = "no other member has this member's timeline; copying the primary's data"

    def requires_copy(self) -> bool:
        return self in (Stall.DAMAGED_STANDBY, Stall.CANNOT_FOLLOW, Stall.UNCONFIRMED_TIMELINE)


class Activity(Enum):
    """What the processes of Patroni and PostgreSQL are doing."""

    SLEEPING = auto()
    BUSY = auto()
    """A process runs, or waits for a core or for the disk."""
    RECOVERING = auto()
    """PostgreSQL or one of its tools is working on the data."""


class StallDetector:
    """Counts only the checks in which every process sleeps, so a slow machine is not a stall."""

    def __init__(self, failover: Failover, database: Database) -> None:
        self._failover = failover
        self._database = database
        self._restart_check_count = RESTART_CHECK_COUNT
        """Doubles with each restart that has not helped, so that any slow start can complete."""

    async def wait_for_stall(self, get_activity: Callable[[], Activity]) -> Stall:
        """Ask to discard the data only while a primary of the same database is there to copy."""
        failover, previous_state, idle_count = self._failover, None, 0
        while True:
            await asyncio.sleep(CHECK_INTERVAL_S)
            local, primary = failover.status.database, failover.find_source()
            is_disk_full = failover.status.is_disk_full
            if local.state == "primary" and is_disk_full and failover.can_peers_take_over():
                return Stall.DISK_FULL
            if (
                local.is_damaged
                and local.state == "primary"
                and failover.can_replace_damaged_primary()
            ):
                return Stall.DAMAGED
            if (
                primary
                and failover.can_replace_damaged_standby(primary)
                and await self.can_copy_from(primary.name)
            ):
                return Stall.DAMAGED_STANDBY
            if is_running := local.state in ("standby", "primary"):
                self._restart_check_count = RESTART_CHECK_COUNT
            if primary is None:
                is_stalled = not is_running
            else:
                is_same_database = local.system_id in (0, primary.database.system_id)
                is_stalled = is_same_database and not local.is_following(primary)
            state = local.position, primary and primary.name
            if state != previous_state:
                previous_state, idle_count = state, 0
            elif not is_stalled:
                # Each request for removed WAL shows as streaming until it fails.
                if primary is None or local.position >= primary.database.position:
                    idle_count = 0
            elif local.is_replay_idle or (activity := get_activity()) is Activity.SLEEPING:
                idle_count += 1
            elif activity is Activity.RECOVERING:
                # Not a reset: a process that only polls for WAL is also seen running at times.
                idle_count = max(idle_count - 2, 0)
            if primary is None:
                if idle_count >= self._restart_check_count:
                    self._restart_check_count *= 2
                    return Stall.CANNOT_START
            elif local.state == "primary":
                is_newer = primary.database.position[0] > local.position[0]
                if is_newer and primary.database.is_confirmed_primary():
                    return Stall.DEPOSED
            elif is_stalled and (local.promoted_at or idle_count >= DISCARD_CHECK_COUNT):
                if is_disk_full:
                    return Stall.DISK_FULL  # A copy would fail too, so the data is kept.
                if await self.can_copy_from(primary.name):
                    return Stall.UNCONFIRMED_TIMELINE if local.promoted_at else Stall.CANNOT_FOLLOW
                idle_count = 0

    async def send_remaining_wal(self) -> None:
        """Shut a damaged primary down cleanly if the election needs its vote.

        Its standby then receives all of its WAL. With more WAL, this member would win again.
        """
        if not self._failover.can_peers_take_over():
            await self._database.shut_down()

    async def wait_for_successor(self) -> bool:
        """Tell whether a standby has taken over from this stopped primary, and can be copied.

        Until then the data stays, because a standby can lack commits even with `is_caught_up`.
        """
        failover, get_time = self._failover, asyncio.get_running_loop().time
        deadline = get_time() + SUCCESSOR_TIMEOUT_S
        while get_time() < deadline:
            if successor := failover.find_source():
                if await self.can_copy_from(successor.name):
                    return True
            elif not failover.can_peers_take_over():
                break
            await asyncio.sleep(CHECK_INTERVAL_S)
        logger.warning("there is no new primary to copy; restarting with the damaged data")
        return False

    async def can_copy_from(self, name: str) -> bool:
        if self._failover.needs_fallback() and not await self._database.fallback.has_space():
            logger.error("waiting for the third member, or for free space to keep a fallback copy")
            await asyncio.sleep(SPACE_CHECK_INTERVAL_S)
            return False
        return await self._failover.is_leader(name) and await self._database.can_connect(name)


def read_activity(reaper_pid: int) -> Activity:
    activity = Activity.SLEEPING
    with suppress(psutil.NoSuchProcess):
        reaper = psutil.Process(reaper_pid)
        for process in (reaper, *reaper.children(recursive=True)):
            title = " ".join(process.cmdline())
            if process.name() in ("pg_basebackup", "pg_rewind") or " --single " in title:
                return Activity.RECOVERING
            if process.status() in (psutil.STATUS_RUNNING, psutil.STATUS_DISK_SLEEP):
                activity = Activity.BUSY
                is_stable = time.time() - process.create_time() > MIN_PROCESS_AGE_S
                if is_stable and (": startup" in title or ": checkpointer" in title):
                    return Activity.RECOVERING
    return activity
