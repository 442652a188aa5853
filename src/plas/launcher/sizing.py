"""Sizes a fleet for a call rate. docs/performance.md has the measurements behind the rates."""

import math
from dataclasses import dataclass

CALLS_PER_S_PER_CELL = 7000
"""One replication stream carries all commits of a cell."""
CALLS_PER_S_PER_SCHEDULER = 1200
"""A scheduler that takes over a peer's shard carries twice this rate."""
CALLS_PER_S_PER_GATEWAY = 1500
CALLS_PER_S_PER_ENGINE_HOST = 2000


@dataclass(frozen=True)
class FleetSize:
    """All cells have equally many schedulers and engine hosts, and a shard per scheduler."""

    cell_count: int
    scheduler_count: int
    gateway_count: int
    engine_host_count: int


def choose_fleet_size(calls_per_s: float, cell_count: int | None = None) -> FleetSize:
    """Return totals over all cells. Without `cell_count`, the rate decides that too."""
    cell_count = cell_count or math.ceil(calls_per_s / CALLS_PER_S_PER_CELL)
    cell_calls_per_s = calls_per_s / cell_count
    return FleetSize(
        cell_count,
        scheduler_count=cell_count * math.ceil(cell_calls_per_s / CALLS_PER_S_PER_SCHEDULER),
        gateway_count=max(cell_count, math.ceil(calls_per_s / CALLS_PER_S_PER_GATEWAY)),
        engine_host_count=cell_count * math.ceil(cell_calls_per_s / CALLS_PER_S_PER_ENGINE_HOST),
    )
