"""Resizes a running `plas up`: adds its processes, moves the data, and removes the others."""

import asyncio
import fcntl
import logging
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from itertools import chain, pairwise
from pathlib import Path

import psutil
import uvloop
from msgspec.structs import replace

from plas.admin.resize_connection import resize_fleet
from plas.deploy.data_directory import (
    CONFIG_FILE,
    IDENTITY_FILE,
    CellSize,
    Identity,
    StoreKind,
    read_json,
)
from plas.launcher.reload_status import find_launcher, request_sizes
from plas.launcher.retired_stores import delete_stores, record_store_urls
from plas.launcher.topology import split_by_weight, split_evenly
from plas.protocol.routing import choose_shard_count
from plas.protocol.slots import SlotMap
from plas.runtime.children import PLAS_COMMAND
from plas.runtime.config import ConfigError, load_config

STOP_TIMEOUT_S = 120.0

logger = logging.getLogger(__name__)


def plan_cell_sizes(
    sizes: list[CellSize],
    cell_count: int | None,
    shard_count: int | None,
    engine_count: int | None,
    store_kind: StoreKind | None,
    model: str | None = None,
) -> list[CellSize]:
    """Return the sizes with which a resize starts. None keeps the current value.

    `engine_count` applies to `model`, or with None, to each model. A new cell always gets a new
    index, because an empty store under the index of an initial cell would claim that cell's slots.
    """
    active = [cell for cell, size in enumerate(sizes) if size.shard_count]
    cell_count = cell_count or len(active)
    totals = _count_model_engines([sizes[cell] for cell in active])
    if engine_count:
        totals |= dict.fromkeys([model] if model else totals, engine_count)
    min_engine_count = min(totals.values())
    default_count = choose_shard_count(sum(totals.values()) // cell_count)
    shard_count = shard_count or max(
        1, min(max(sizes[active[0]].shard_count, default_count), min_engine_count // cell_count)
    )
    if min_engine_count < cell_count:
        raise ConfigError(
            f"--engines ({min_engine_count}) is below the number of cells ({cell_count})"
        )
    # Surplus engines run until the resize ends, and all models would share them.
    keeps_other_hosts = model and shard_count == sizes[active[0]].shard_count
    store_kind = store_kind or sizes[active[0]].store_kind
    cells = [cell for cell in active if sizes[cell].store_kind == store_kind][:cell_count]
    planned = [
        replace(size, shard_count=0, target_engine_count=0) if cell in active else size
        for cell, size in enumerate(sizes)
    ]
    while len(cells) < cell_count:
        cells.append(len(planned))
        planned.append(CellSize(store_kind, 0, 0, 0))
    for position, cell in enumerate(cells):
        counts = {name: split_evenly(total, cell_count, position) for name, total in totals.items()}
        target_count = sum(counts.values())
        running_count = (
            target_count if keeps_other_hosts else max(target_count, planned[cell].engine_count)
        )
        counts.pop("", None)
        planned[cell] = CellSize(store_kind, shard_count, running_count, target_count, counts)
    return planned


def _count_model_engines(sizes: list[CellSize]) -> dict[str, int]:
    """The only key is "" if the engines are real servers."""
    totals: Counter[str] = Counter()
    for size in sizes:
        totals.update(
            split_by_weight(size.target_engine_count, size.model_engine_counts or {"": 1})
        )
    return dict(totals)


def resize_local_cluster(
    data_dir: Path,
    model: str | None,
    cell_count: int | None,
    shard_count: int | None,
    engine_count: int | None,
    store_kind: StoreKind | None,
) -> int:
    """Apply `plan_cell_sizes`, and return the number of moved programs."""

    def plan_sizes(sizes: list[CellSize]) -> list[CellSize]:
        return plan_cell_sizes(sizes, cell_count, shard_count, engine_count, store_kind, model)

    launcher = find_launcher(data_dir)
    if model not in (None, *(names := read_json(data_dir / IDENTITY_FILE, Identity).served_models)):
        raise ConfigError(f"--model is {model!r}, but the cluster serves {names}")
    with (data_dir / "resize.lock").open("w") as lock_file:
        try:
            fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise ConfigError(f"another `plas resize` is running on {data_dir}") from None
        logger.info("starting the new processes")
        sizes = _update_sizes(data_dir, plan_sizes)
        engine_counts = {cell: size.target_engine_count for cell, size in enumerate(sizes)}
        slot_map, moved_count = uvloop.run(_move_data(data_dir, launcher, engine_counts))
        retired_cells = {cell for cell, size in enumerate(sizes) if not size.shard_count}
        processes = {cell: _find_store_processes(launcher, {cell}) for cell in retired_cells}
        record_store_urls(data_dir, retired_cells)
        logger.info("stopping the removed processes")
        _update_sizes(data_dir, lambda current: finish_cell_sizes(current, slot_map))
        _remove_stores(data_dir, processes)
    return moved_count


def finish_cell_sizes(sizes: list[CellSize], slot_map: SlotMap) -> list[CellSize]:
    """Return `sizes` without the removed engines and cells, which `slot_map` must lack."""
    for cell, entry in slot_map.cells.items():
        if cell >= len(sizes) or entry.shard_count != sizes[cell].shard_count:
            raise ConfigError(
                f"cell {cell} has {entry.shard_count} shards in the slot map, which is not its "
                "planned size; run `plas resize` again"
            )
    return [replace(size, engine_count=size.target_engine_count) for size in sizes]


async def _move_data(
    data_dir: Path, launcher: psutil.Process, engine_counts: dict[int, int]
) -> tuple[SlotMap, int]:
    """Give up if `plas up` ends, because its next start can choose other addresses."""
    resize = asyncio.create_task(resize_fleet(load_config(data_dir / CONFIG_FILE), engine_counts))
    while not resize.done():
        if not launcher.is_running():
            raise ConfigError("`plas up` has stopped; start it and run `plas resize` again")
        await asyncio.wait([resize], timeout=0.5)
    return resize.result()


def _update_sizes(
    data_dir: Path, plan_sizes: Callable[[list[CellSize]], list[CellSize]]
) -> list[CellSize]:
    """Apply `plan_sizes` to the current sizes, and again if a reload has changed them meanwhile."""

    def read_sizes() -> list[CellSize]:
        return read_json(data_dir / IDENTITY_FILE, Identity).cell_sizes

    while True:
        previous_sizes = read_sizes()
        sizes = plan_sizes(previous_sizes)
        try:
            request_sizes(data_dir, previous_sizes, sizes)
            return sizes
        except ConfigError:
            if read_sizes() == previous_sizes:
                raise


def _find_store_processes(launcher: psutil.Process, cells: set[int]) -> list[psutil.Process]:
    """Include the schedulers, which would create a missing schema again.

    The process list omits those that an interrupted resize has removed, and that still run.
    """
    processes, cell_options = [], {("--cell", str(cell)) for cell in cells}
    for process in launcher.children():
        with suppress(psutil.NoSuchProcess):
            arguments = process.cmdline()[len(PLAS_COMMAND) :]
            has_cell = not cell_options.isdisjoint(pairwise(arguments))
            if has_cell and arguments[0] in ("store", "scheduler"):
                processes.append(process)
    return processes


def _remove_stores(data_dir: Path, processes: dict[int, list[psutil.Process]]) -> None:
    """Delete the store of each retired cell in `processes` once its processes have stopped."""
    cells = processes.keys()
    _, running = psutil.wait_procs(list(chain(*processes.values())), STOP_TIMEOUT_S)
    if running:
        raise ConfigError(f"the stores of cells {sorted(cells)} have not stopped; resize again")
    delete_stores(data_dir, cells, {cell for cell in cells if processes[cell]})
