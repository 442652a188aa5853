"""The detection of a standby that cannot catch up."""

import asyncio
import itertools
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from plas.deploy.member.stalls import Activity, Stall, StallDetector
from plas.deploy.member.status import DatabaseStatus
from tests.store.election_simulation.cluster import run_in_virtual_time


@pytest.mark.parametrize("streaming_count", [1, 10, 15])
def test_brief_streaming_without_progress_does_not_hide_a_stall(streaming_count):
    local = DatabaseStatus("standby", 1, position=(2, 10), upstream="a", is_replay_idle=True)
    primary = SimpleNamespace(name="a", database=DatabaseStatus("primary", 1, position=(2, 90)))
    samples = itertools.cycle(index < streaming_count for index in range(20))

    def find_source():
        status.database = replace(local, is_streaming=next(samples))
        return primary

    status = SimpleNamespace(database=local, is_disk_full=False)
    failover = AsyncMock(status=status, find_source=find_source, needs_fallback=lambda: False)
    failover.can_replace_damaged_standby = lambda _primary: False
    stall = StallDetector(failover, AsyncMock()).wait_for_stall(lambda: Activity.SLEEPING)
    assert run_in_virtual_time(asyncio.wait_for(stall, 100)) is Stall.CANNOT_FOLLOW
