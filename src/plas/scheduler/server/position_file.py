"""A scheduler's record of its store's progress, which outlasts a restart of every node."""

import asyncio
import glob
import logging
import math
import os
import threading
import time
from contextlib import suppress
from pathlib import Path
from urllib.parse import quote

import msgspec

from plas.protocol.settings import HEARTBEAT_INTERVAL_S
from plas.protocol.slots import SlotMap
from plas.protocol.wire import ShardPosition
from plas.runtime.config import ConfigError
from plas.runtime.files import write_atomically
from plas.runtime.timers import compute_aligned_delay_s
from plas.scheduler.server.slot_maps import StoredSlotMap
from plas.scheduler.server.witness import CellWitness
from plas.store.rollback import RollbackDetector

COMMIT_INTERVAL_S = 1.0
"""New commit numbers are written this often. A new epoch or slot map is written at once."""

logger = logging.getLogger(__name__)


class PositionRecord(msgspec.Struct):
    positions: list[ShardPosition]
    slot_map: SlotMap
    owner: tuple[str, int]
    """The `fleet_id` and the cell."""
    witnessed_positions: dict[int, list[ShardPosition]] = {}
    """By cell, those that the owners in another cell have announced."""


def build_default_path(config_path: Path, cell: int, scheduler_name: str) -> Path:
    name = f"{config_path.stem}.position-{cell}-{quote(scheduler_name, ':')}.json"
    return _get_directory(config_path) / name


def read_position_records(config_path: Path, fleet_id: str) -> list[PositionRecord]:
    """Return the fleet's readable records at the default paths, and at those of `plas up`."""
    paths = [
        *_get_directory(config_path).glob(f"{glob.escape(config_path.stem)}.position-*.json"),
        *config_path.parent.glob("position-*.json"),
    ]
    records = []
    for path in sorted(paths):
        with suppress(OSError, msgspec.DecodeError):  # Its scheduler reports that.
            records.append(msgspec.json.decode(path.read_bytes(), type=PositionRecord))
    return [record for record in records if record.owner[0] == fleet_id]


def _get_directory(config_path: Path) -> Path:
    """systemd sets `STATE_DIRECTORY`. Unrelated fleets would share a directory of the user."""
    return Path(os.environ.get("STATE_DIRECTORY", "").partition(":")[0] or config_path.parent)


class PositionFile:
    """The file never runs ahead of the store, so an old or missing one causes no stop."""

    def __init__(
        self,
        path: Path,
        store: RollbackDetector,
        slot_maps: StoredSlotMap,
        owner: tuple[str, int],
        witness: CellWitness,
    ) -> None:
        self._owner = owner
        self._path = path
        self._witness = witness
        self._store = store
        self._slot_maps = slot_maps
        self._pending_content = b""
        self._write_lock = threading.Lock()
        self._has_failed = False
        self._has_new_version = asyncio.Event()
        store.on_new_epoch = slot_maps.on_stored_map = self._has_new_version.set

    def report_positions(self) -> None:
        """Pass on what the file records, as a gateway that has kept running would."""
        try:
            record = msgspec.json.decode(self._path.read_bytes(), type=PositionRecord)
        except FileNotFoundError:
            return
        except (OSError, msgspec.DecodeError) as error:
            raise ConfigError(
                f"cannot read {self._path}: {error}; delete it to start without its check"
            ) from error
        if record.owner != self._owner:
            logger.warning(
                "replacing %s, which is of cell %d or another fleet", self._path, record.owner[1]
            )
            return
        for position in record.positions:
            self._store.report_position(position)
        self._slot_maps.offer(record.slot_map)
        self._witness.restore_positions(record.witnessed_positions)

    async def run_updates(self) -> None:
        written, written_at = None, -math.inf
        while True:
            with suppress(TimeoutError):
                async with asyncio.timeout(compute_aligned_delay_s(HEARTBEAT_INTERVAL_S)):
                    await self._has_new_version.wait()
            self._has_new_version.clear()
            if (record := self._build_record()) is None or record == written:
                continue
            is_due = time.monotonic() - written_at >= COMMIT_INTERVAL_S
            has_new_version = _list_versions(record) != _list_versions(written)
            if is_due or (has_new_version and not self._has_failed):
                written_at, self._pending_content = time.monotonic(), msgspec.json.encode(record)
                await asyncio.to_thread(self._write_pending_content)
                written = written if self._has_failed else record

    def close(self) -> None:
        """Record the last commits. Call this once the scheduler can acknowledge no further one."""
        if (record := self._build_record()) is not None:
            self._pending_content = msgspec.json.encode(record)
            self._write_pending_content()

    def _build_record(self) -> PositionRecord | None:
        """Return None until the store has been compared with the file."""
        record = PositionRecord(self._store.list_positions(), self._slot_maps.current, self._owner)
        record.witnessed_positions = self._witness.list_positions()
        return record if record.positions and self._slot_maps.stores_offers else None

    def _write_pending_content(self) -> None:
        with self._write_lock:  # A thread of `run_updates` can outlast its task.
            try:
                write_atomically(self._path, self._pending_content, sync=True)
                self._has_failed = False
            except OSError as error:  # A full disk must not stop the scheduler.
                if not self._has_failed:
                    logger.warning("cannot write %s: %s", self._path, error)
                self._has_failed = True


def _list_versions(record: PositionRecord | None) -> list[int]:
    return [record.slot_map.version, *(p.epoch for p in record.positions)] if record else []
