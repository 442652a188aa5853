"""The probes by which members compare their disks."""

import asyncio
import itertools
from types import SimpleNamespace

import pytest

from plas.deploy.member import disk
from tests.store.servers import wait_until


@pytest.mark.anyio
async def test_standby_probes_again_soon_after_a_very_slow_flush(tmp_path, monkeypatch):
    times = itertools.chain([0.0], itertools.repeat(1000.0))
    monkeypatch.setattr(disk, "time", SimpleNamespace(monotonic=lambda: next(times)))
    monitor = disk.DiskMonitor(tmp_path / "probe")
    probes = asyncio.create_task(monitor.run_probes(is_primary_slow=lambda: True))
    await wait_until(lambda: monitor.get_flush_s() == 1000)
    await wait_until(lambda: monitor.get_flush_s() == 0)
    probes.cancel()
    assert (tmp_path / "probe").stat().st_size == 4 << 20
