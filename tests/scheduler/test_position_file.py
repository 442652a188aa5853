"""A new epoch reaches the position file without a timer."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import msgspec

from plas.runtime.config import CellSettings, ClusterConfig
from plas.scheduler.server import position_file
from plas.store.rollback import RollbackDetector


def test_new_epoch_is_written_at_once(tmp_path, monkeypatch):
    monkeypatch.setattr(position_file, "compute_aligned_delay_s", lambda _: 3600.0)
    slot_map = ClusterConfig(cells=[CellSettings(store="sqlite://a:1")]).build_initial_map()

    async def acquire_shard():
        loop, content, inner = asyncio.get_running_loop(), asyncio.Future(), AsyncMock()
        monkeypatch.setattr(
            position_file,
            "write_atomically",
            lambda _path, data, sync: loop.call_soon_threadsafe(content.set_result, data),
        )
        inner.acquire_shard.return_value = SimpleNamespace(epoch=4, commit_number=7)
        store = RollbackDetector(inner)
        slot_maps = SimpleNamespace(current=slot_map, stores_offers=True)
        witness = Mock(list_positions=dict)
        file = position_file.PositionFile(
            tmp_path / "file", store, slot_maps, ("fleet", 0), witness
        )
        updates = asyncio.create_task(file.run_updates())
        await store.acquire_shard(0, 3, 1)
        try:
            return await asyncio.wait_for(content, 60)
        finally:
            updates.cancel()

    record = msgspec.json.decode(asyncio.run(acquire_shard()), type=position_file.PositionRecord)
    assert [(item.epoch, item.commit_number) for item in record.positions] == [(4, 7)]
