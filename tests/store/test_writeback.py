"""A member's writeback of an arriving base backup."""

import asyncio
import os
from pathlib import Path
from types import SimpleNamespace

import pytest

from plas.deploy.member.context import TICK_S
from plas.deploy.member.database import Database
from tests.store.servers import wait_until


@pytest.mark.anyio
async def test_only_a_base_backup_is_written_back(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    inodes = set()
    monkeypatch.setattr(os, "posix_fadvise", lambda fd, *_: inodes.add(os.fstat(fd).st_ino))
    context = SimpleNamespace(
        state_directory=tmp_path,
        postgres_directory=tmp_path,
        log_directory=tmp_path,
        rewind_marker_path=tmp_path / "rewinding",
    )
    control_path, table_path = tmp_path / "global" / "pg_control", tmp_path / "global" / "1262"
    control_path.parent.mkdir()
    for path in (control_path, table_path, context.rewind_marker_path):
        path.write_bytes(b"data")
    async with asyncio.TaskGroup() as tasks:
        writeback = tasks.create_task(Database(context).run_writeback())
        await asyncio.sleep(3 * TICK_S)
        assert not inodes
        context.rewind_marker_path.unlink()
        control_path.unlink()
        await wait_until(lambda: inodes)
        writeback.cancel()
    assert inodes == {table_path.stat().st_ino}
