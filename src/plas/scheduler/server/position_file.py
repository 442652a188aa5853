"""A scheduler's record of its store's progress, which outlasts a restart of every node."""

import asyncio
import glob
import logging
import math
import os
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
from plas.scheduler.server.slot_maps import StoredSlotMap
from plas.store.rollback import RollbackDetector

COMMIT_INTERVAL_S = 1.0
"""New commit numbers are written this often. A new epoch or slot map is written at once."""

logger = logging.getLogger(__name__)


class PositionRecord(msgspec.Struct):
    positions: list[ShardPosition]
    slot_map: SlotMap
    owner: tuple[str, int]
    """The `fleet_id` and the cell."""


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
        self, path: Path, store: RollbackDetector, slot_maps: StoredSlotMap, owner: tuple[str, int]
    ) -> None:
        self._owner = owner
        self._path = path
        self._store = store
        self._slot_maps = slot_maps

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

    async def run_updates(self) -> None:
        written, written_at, has_failed = None, -math.inf, False
        while True:
            await asyncio.sleep(HEARTBEAT_INTERVAL_S / 5)
            record = PositionRecord(
                self._store.list_positions(), self._slot_maps.current, self._owner
            )
            is_due = time.monotonic() - written_at >= COMMIT_INTERVAL_S
            if not (record.positions and self._slot_maps.stores_offers) or record == written:
                continue
            if is_due or (not has_failed and _list_versions(record) != _list_versions(written)):
                written_at, content = time.monotonic(), msgspec.json.encode(record)
                try:
                    await asyncio.to_thread(write_atomically, self._path, content, sync=True)
                    written, has_failed = record, False
                except OSError as error:  # A full disk must not stop the scheduler.
                    if not has_failed:
                        logger.warning("cannot write %s: %s", self._path, error)
                    has_failed = True


def _list_versions(record: PositionRecord | None) -> list[int]:
    return [record.slot_map.version, *(p.epoch for p in record.positions)] if record else []
