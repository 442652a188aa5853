"""Checks that the backups of single cells can be restored together."""

from pathlib import Path

from plas.admin.backup.directory import verify_backup
from plas.admin.backup.plan import find_outdated_cell, get_slot_maps
from plas.admin.claims import find_latest_map, fit_slot_map
from plas.deploy.data_directory import CellBackup, read_json
from plas.runtime.config import ClusterConfig, ConfigError

CELL_FILE = "cell.json"
"""Holds a `CellBackup`."""


def check_backup_set(backup_dirs: list[Path], config: ClusterConfig) -> list[int]:
    """Return the cells of the fleet that `backup_dirs` restore, or raise `ConfigError`."""
    copies: dict[int, CellBackup] = {}
    for path in backup_dirs:
        if not (path / CELL_FILE).exists():
            raise ConfigError(f"{path} is not from `plas store --backup-to` of 0.4.0 or later")
        verify_backup(path, path)
        backup = read_json(path / CELL_FILE, CellBackup)
        if backup.cell in copies:
            raise ConfigError(f"{path} is a second backup of cell {backup.cell}")
        copies[backup.cell] = backup
    initial_map = config.build_initial_map()
    slot_maps = get_slot_maps(copies, initial_map)
    if (cell := find_outdated_cell(copies, initial_map)) is not None:
        if cell in copies and cell not in find_latest_map(slot_maps).cells:
            raise ConfigError(f"a later resize has removed cell {cell}; omit its backup")
        raise ConfigError(
            f"the backup of cell {cell} lacks the programs that a later resize has moved into it; "
            "back it up again"
            if cell in copies
            else f"the backups lack cell {cell}"
        )
    return sorted(fit_slot_map(slot_maps, find_latest_map(slot_maps), list(copies)).slot_map.cells)
