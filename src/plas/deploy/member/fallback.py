"""Keeps a member's data during a rewind or a copy, while only one other member has its commits."""

import asyncio
import secrets
import shutil
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from plas.deploy.member.context import MIN_FREE_BYTES, MemberContext
from plas.deploy.member.processes import run_to_completion
from plas.runtime.files import sync_path, write_atomically


class FallbackCopy:
    """A data directory and the record of its promotion. PostgreSQL must be stopped to change it."""

    def __init__(self, context: MemberContext, promotion_path: Path) -> None:
        self._context = context
        self._promotion_path = promotion_path
        self._data_path = context.state_directory / "fallback" / context.postgres_directory.name
        self._saved_promotion_path = self._data_path.with_name(promotion_path.name)

    def exists(self) -> bool:
        return self._data_path.exists()

    async def has_space(self) -> bool:
        """Tell whether the disk can hold a second database of the size of the member's."""
        size_bytes = await asyncio.to_thread(_measure_bytes, self._context.postgres_directory)
        return self._context.read_disk_space()[0] > size_bytes + MIN_FREE_BYTES

    def save_by_rename(self, directory: Path) -> None:
        self._data_path.parent.mkdir(exist_ok=True)
        sync_path(self._context.state_directory)
        _copy_record(self._promotion_path, self._saved_promotion_path)
        directory.rename(self._data_path)
        sync_path(self._data_path.parent)

    async def save_by_copy(self, is_cancelled: Callable[[], bool]) -> None:
        """Once `is_cancelled`, PostgreSQL can have started again, so the copy is dropped."""
        context, directory = self._context, self._make_temporary_path()
        try:
            paths = context.postgres_directory, directory
            await run_to_completion(context, "patroni", ["cp", "-a", "--reflink=auto", *paths])
            await run_to_completion(context, "patroni", ["sync", "--file-system", directory])
            if not is_cancelled():
                self.save_by_rename(directory)
        finally:
            await asyncio.to_thread(shutil.rmtree, directory, ignore_errors=True)

    def restore(self) -> None:
        """The member's own data directory must be absent."""
        _copy_record(self._saved_promotion_path, self._promotion_path)
        self._data_path.rename(self._context.postgres_directory)
        sync_path(self._context.state_directory)
        sync_path(self._data_path.parent)

    async def delete(self) -> None:
        directory = self._data_path.rename(self._make_temporary_path())
        sync_path(self._data_path.parent)
        await asyncio.to_thread(shutil.rmtree, directory, ignore_errors=True)

    def _make_temporary_path(self) -> Path:
        return self._context.run_directory / f"fallback-{secrets.token_hex(8)}"


def _copy_record(source: Path, target: Path) -> None:
    if source.exists():
        write_atomically(target, source.read_bytes(), sync=True)
    else:
        target.unlink(missing_ok=True)
        sync_path(target.parent)


def _measure_bytes(directory: Path) -> int:
    size_bytes = 0
    for path in directory.rglob("*"):
        with suppress(FileNotFoundError):  # PostgreSQL can be running.
            size_bytes += path.stat().st_size
    return size_bytes
