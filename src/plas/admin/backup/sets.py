"""Checks that the backups of single cells can be restored together."""

from pathlib import Path

import msgspec

from plas.admin.backup.directory import verify_backup
from plas.admin.claims import find_latest_map, fit_slot_map
from plas.deploy.data_directory import read_json
from plas.protocol.slots import SlotMap
from plas.runtime.config import ClusterConfig, ConfigError

CELL_FILE = "cell.json"


class CellBackup(msgspec.Struct):
    """The content of `CELL_FILE`. Reading the map from a PostgreSQL backup would need a server."""

    cell: int
    slot_map: SlotMap | None
    """None stands for the initial map."""


def check_backup_set(backup_dirs: list[Path], config: ClusterConfig) -> list[int]:
    """Return the cells of the fleet that `backup_dirs` restore, or raise `ConfigError`."""
    slot_maps: dict[int, SlotMap] = {}
    for path in backup_dirs:
        if not (path / CELL_FILE).exists():
            raise ConfigError(f"{path} is not from `plas store --backup-to` of 0.4.0 or later")
        verify_backup(path, path)
        backup = read_json(path / CELL_FILE, CellBackup)
        if backup.cell in slot_maps:
            raise ConfigError(f"{path} is a second backup of cell {backup.cell}")
        slot_maps[backup.cell] = backup.slot_map or config.build_initial_map()
    fit = fit_slot_map(slot_maps, find_latest_map(slot_maps), list(slot_maps))
    if fit.unclaimed_counts:
        cell = min(fit.unclaimed_counts)
        raise ConfigError(
            f"the backup of cell {cell} lacks the programs that a later resize has moved into it; "
            "back it up again"
            if cell in slot_maps
            else f"the backups lack cell {cell}"
        )
    return sorted(fit.slot_map.cells)
