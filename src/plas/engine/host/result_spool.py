"""Keeps the results that wait for a store in temporary files, once they exceed a memory limit."""

import asyncio
import logging
import tempfile
from collections.abc import Callable, Collection
from contextlib import ExitStack
from typing import IO

import msgspec

from plas.engine.host.group import EngineGroup
from plas.protocol.engines import Finished

MAX_RESIDENT_BYTES = 64 << 20
RESTORED_COUNT = 4
"""Per group, this many results return from their files ahead of the acknowledgements."""
MAX_RESTORED_BYTES = 32 << 20
"""Once those of all groups that wait have this size, a result returns only to be sent at once."""
RETRY_INTERVAL_S = 10.0

logger = logging.getLogger(__name__)


def _write_result(result: Finished) -> IO[bytes]:
    with ExitStack() as stack:
        file = stack.enter_context(tempfile.TemporaryFile())
        file.write(msgspec.msgpack.encode(result))
        file.flush()
        stack.pop_all()
    return file


def _read_result(file: IO[bytes]) -> Finished:
    with file:
        file.seek(0)
        return msgspec.msgpack.decode(file.read(), type=Finished)


class ResultSpool:
    """The files have no name, so they end with the process, as the results in its memory do."""

    def __init__(
        self, list_groups: Callable[[], Collection[EngineGroup]], on_restore: Callable[[], None]
    ) -> None:
        self._list_groups = list_groups
        self._on_restore = on_restore
        self._files: dict[EngineGroup, dict[int, IO[bytes]]] = {}
        """By attempt ID, oldest first."""
        self._restored_ids: dict[EngineGroup, set[int]] = {}
        self._has_work = asyncio.Event()
        self._next_write_at = 0.0

    def check_groups(self) -> None:
        """Call this after results have ended or have been acknowledged."""
        if self._files or any(group.result_window.held_bytes for group in self._list_groups()):
            self._has_work.set()

    async def run(self) -> None:
        try:
            while True:
                await self._has_work.wait()
                self._has_work.clear()
                await self._spool_result()
                for group in list(self._files):
                    await self._restore_result(group)
        finally:
            for files in self._files.values():
                for file in files.values():
                    file.close()

    async def _spool_result(self) -> None:
        groups, now = self._list_groups(), asyncio.get_running_loop().time()
        held_bytes = sum(group.result_window.held_bytes for group in groups)
        if held_bytes <= MAX_RESIDENT_BYTES or now < self._next_write_at:
            return
        for group in sorted(groups, key=lambda group: -group.result_window.held_bytes):
            restored_ids = self._restored_ids.setdefault(group, set())
            if result := group.take_held_result(() if group.is_suspended else restored_ids):
                restored_ids.discard(result.attempt_id)
                break
        else:
            return
        try:
            file = await asyncio.to_thread(_write_result, result)
        except OSError as error:
            logger.warning("cannot write a result to a temporary file: %s", error)
            self._next_write_at = now + RETRY_INTERVAL_S
            self._return_result(group, result)
        else:
            self._files.setdefault(group, {})[result.attempt_id] = file
            self._has_work.set()

    async def _restore_result(self, group: EngineGroup) -> None:
        restored_ids, files = self._restored_ids[group], self._files[group]
        restored_ids.intersection_update(group.results)
        if (attempt_id := next(iter(files))) in group.results and not self._can_restore(group):
            return
        file = files.pop(attempt_id)
        try:
            result = await asyncio.to_thread(_read_result, file)
        except OSError as error:
            logger.warning("cannot read a result from its temporary file: %s", error)
            group.discard_taken_result(attempt_id)
            self._on_restore()
        else:
            restored_ids.add(attempt_id)
            self._return_result(group, result)
        if not files:
            del self._files[group]
        self._has_work.set()

    def _can_restore(self, group: EngineGroup) -> bool:
        if group.is_suspended or len(self._restored_ids[group]) >= RESTORED_COUNT:
            return False
        restored_bytes = sum(
            item.result_window.measure_held_large(attempt_ids)
            for item, attempt_ids in self._restored_ids.items()
        )
        return restored_bytes < MAX_RESTORED_BYTES or not group.result_window.has_large()

    def _return_result(self, group: EngineGroup, result: Finished) -> None:
        group.return_taken_result(result)
        self._on_restore()
