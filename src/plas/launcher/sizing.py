"""Sizes a fleet for a call rate. docs/performance.md has the measurements behind the rates."""

import math
from dataclasses import dataclass

CALLS_PER_S_PER_SERVER = 7.5
"""A busy server of a coding-agent platform."""


@dataclass(frozen=True)
class RoleRates:
    """The calls per second for which a fleet gets one more of each."""

    cell: float
    """One replication stream carries all commits of a cell."""
    scheduler: float
    """A scheduler that takes over a peer's shard carries twice this rate."""
    gateway: float
    engine_host: float


SIMULATED_RATES = RoleRates(cell=7000, scheduler=1200, gateway=1500, engine_host=2000)
"""Unstreamed native calls on simulated engines."""
SERVER_RATES = RoleRates(cell=7000, scheduler=400, gateway=300, engine_host=300)
"""Streamed calls with whole histories, on servers that send one chunk per token."""


@dataclass(frozen=True)
class FleetSize:
    """All cells have equally many schedulers and engine hosts, and a shard per scheduler."""

    cell_count: int
    scheduler_count: int
    gateway_count: int
    engine_host_count: int


def choose_fleet_size(
    calls_per_s: float, cell_count: int | None = None, rates: RoleRates = SIMULATED_RATES
) -> FleetSize:
    """Return totals over all cells. Without `cell_count`, the rate decides that too."""
    cell_count = cell_count or math.ceil(calls_per_s / rates.cell)
    cell_calls_per_s = calls_per_s / cell_count
    return FleetSize(
        cell_count,
        scheduler_count=cell_count * math.ceil(cell_calls_per_s / rates.scheduler),
        gateway_count=max(cell_count, math.ceil(calls_per_s / rates.gateway)),
        engine_host_count=cell_count * math.ceil(cell_calls_per_s / rates.engine_host),
    )


def choose_server_fleet_size(
    server_count: int, calls_per_s: float | None, core_count: int, cell_count: int
) -> FleetSize:
    """Without `calls_per_s`, keep the servers busy, as far as the cores allow."""
    rates = SERVER_RATES
    cores_per_call_per_s = 1 / rates.scheduler + 1 / rates.gateway + 1 / rates.engine_host
    default_rate = min(server_count * CALLS_PER_S_PER_SERVER, core_count / cores_per_call_per_s)
    return choose_fleet_size(calls_per_s or default_rate, cell_count, rates)
