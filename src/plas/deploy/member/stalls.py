"""Detects a database that Patroni cannot bring back by itself."""

import asyncio
import time
from contextlib import suppress
from enum import Enum

import psutil

from plas.deploy.member.database import Database
from plas.deploy.member.failover import Failover

CHECK_INTERVAL_S = 0.25
RESTART_CHECK_COUNT = 20
DISCARD_CHECK_COUNT = 80
MIN_PROCESS_AGE_S = 2.0
"""A younger process can belong to a server that fails and is restarted in a loop."""


class Stall(Enum):
    CANNOT_START = "PostgreSQL does not start and there is no primary; restarting Patroni"
    DEPOSED = "another member has become the primary; restarting Patroni"
    DISK_FULL = "the disk is full; stopping PostgreSQL until there is free space"
    CANNOT_FOLLOW = "recovery makes no progress; copying the primary's data"
    UNCONFIRMED_TIMELINE = "no other member has this member's timeline; copying the primary's data"

    def requires_copy(self) -> bool:
        return self in (Stall.CANNOT_FOLLOW, Stall.UNCONFIRMED_TIMELINE)


async def wait_for_stall(failover: Failover, database: Database, patroni_pid: int) -> Stall:
    """Ask to discard the data only while a primary of the same database is there to copy from."""
    previous_state, idle_count = None, 0
    while True:
        await asyncio.sleep(CHECK_INTERVAL_S)
        local, primary = failover.status.database, failover.find_primary()
        if (
            local.state == "primary"
            and failover.status.is_disk_full
            and failover.can_peers_take_over()
        ):
            return Stall.DISK_FULL
        if primary is None:
            is_stalled = local.state not in ("standby", "primary")
        else:
            is_same_database = local.system_id in (0, primary.database.system_id)
            is_stalled = is_same_database and not local.is_following(primary)
        state = local.position, primary and primary.name
        if not is_stalled or state != previous_state:
            previous_state, idle_count = state, 0
        elif not local.is_replay_idle and _is_recovering(patroni_pid):
            # Not a reset: a process that only polls for WAL is also seen running at times.
            idle_count = max(idle_count - 2, 0)
        else:
            idle_count += 1
        if primary is None:
            if idle_count >= RESTART_CHECK_COUNT:
                return Stall.CANNOT_START
        elif local.state == "primary":
            if primary.database.position[0] > local.position[0]:
                return Stall.DEPOSED
        elif is_stalled and (local.promoted_at or idle_count >= DISCARD_CHECK_COUNT):
            if failover.status.is_disk_full:
                return Stall.DISK_FULL  # A copy would fail too, so the data is kept.
            if await failover.is_leader(primary.name) and await database.can_connect(primary.name):
                return Stall.UNCONFIRMED_TIMELINE if local.promoted_at else Stall.CANNOT_FOLLOW
            idle_count = 0


def _is_recovering(patroni_pid: int) -> bool:
    """Tell whether PostgreSQL or one of its tools is working on the data."""
    with suppress(psutil.NoSuchProcess):
        for process in psutil.Process(patroni_pid).children(recursive=True):
            title = " ".join(process.cmdline())
            if process.name() in ("pg_basebackup", "pg_rewind") or " --single " in title:
                return True
            if (
                (": startup" in title or ": checkpointer" in title)
                and process.status() in (psutil.STATUS_RUNNING, psutil.STATUS_DISK_SLEEP)
                and time.time() - process.create_time() > MIN_PROCESS_AGE_S
            ):
                return True
    return False
