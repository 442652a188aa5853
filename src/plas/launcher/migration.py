"""Runs the migration of a directory in which release 0.3.0 or 0.4.0 gave each model its cells."""

import dataclasses
import logging
import math
from collections import Counter
from pathlib import Path

from msgspec.structs import replace

from plas.admin.migration.fleet import migrate_fleet
from plas.admin.recover import RecoveryOptions
from plas.admin.recovery_plan import Loss
from plas.deploy.data_directory import CONFIG_FILE, Identity
from plas.launcher.topology import ClusterPlan, split_evenly
from plas.runtime.config import ClusterConfig
from plas.runtime.ports import PortReservations

logger = logging.getLogger(__name__)


def adopt_cell_models(identity: Identity) -> None:
    """Give the models and engines of all cells to the first model's cells, and retire the others.

    The retired ones stay in `identity.unmigrated_cells` until their programs have moved.
    """
    cells = identity.cell_sizes
    running = {index: cell for index, cell in enumerate(cells) if cell.engine_count and cell.model}
    if not running:
        return
    first_model = cells[0].model
    is_retired = {first_model: False} | {c.model: c.is_model_retired for c in running.values()}
    identity.served_models = [name for name in is_retired if not is_retired[name]]
    identity.retired_models = [name for name in is_retired if is_retired[name]]
    heirs = [cell for cell in cells if cell.shard_count and cell.model == first_model]
    moved_counts = Counter[str]()
    for index, cell in running.items():
        engine_count = 0 if cell.is_model_retired else cell.target_engine_count or cell.engine_count
        if cell.model == first_model:
            cell.model_engine_counts = {cell.model: engine_count} if engine_count else {}
        else:
            moved_counts[cell.model] += engine_count
            identity.unmigrated_cells[index] = replace(cell, model="", is_model_retired=False)
            cell.shard_count = cell.engine_count = cell.target_engine_count = 0
    for model, engine_count in (+moved_counts).items():
        for position, heir in enumerate(heirs):
            counts = heir.model_engine_counts
            counts[model] = max(split_evenly(engine_count, len(heirs), position), 1)
            heir.engine_count = heir.target_engine_count = sum(counts.values())
    for cell in cells:
        cell.model, cell.is_model_retired = "", False


def plan_former_cells(
    current: ClusterPlan, identity: Identity, ports: PortReservations
) -> ClusterPlan:
    """Return `current` with the `unmigrated_cells` running. Each cell must list a scheduler."""
    sizes = [identity.unmigrated_cells.get(*item) for item in enumerate(identity.cell_sizes)]
    topology = dataclasses.replace(current.topology, scheduler_count=len(sizes), server_urls={})
    return ClusterPlan(topology, replace(identity, cell_sizes=sizes), ports, current)


async def migrate_local_stores(config: ClusterConfig, data_dir: Path, accepted_loss: Loss) -> None:
    options = RecoveryOptions(accepted_loss, gives_up_retired_cells=True, timeout_s=math.inf)
    await migrate_fleet(config, data_dir / CONFIG_FILE, options, logger.info)
