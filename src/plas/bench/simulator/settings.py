"""What a simulation runs."""

from collections.abc import Iterator
from pathlib import Path

import msgspec

from plas.bench.scenarios.generator import GeneratedWorkload
from plas.bench.workload import ScoringWindow, WorkloadMetadata, WorkloadProgram, read_workload
from plas.protocol.cost_model import DEFAULT_COST_MODEL, MAX_NUM_SEQS, CostModel
from plas.protocol.routing import choose_shard_count, locate_program
from plas.protocol.settings import Limits, PolicySettings

DEFAULT_PRESET = "small-cache"


class EngineFailure(msgspec.Struct, frozen=True):
    """`share` of the fleet's engines stop, and restart with empty caches after `duration_s`."""

    start_s: float
    duration_s: float
    share: float


class SimulationSettings(msgspec.Struct, frozen=True, kw_only=True):
    engine_count: int
    engine_preset: str = DEFAULT_PRESET
    engine_speeds: tuple[float, ...] = ()
    """Repeated over the engines of each shard. All have speed 1 if this is empty."""
    shard_count: int = 1
    policy: PolicySettings = PolicySettings()
    limits: Limits = Limits()
    scoring: ScoringWindow = ScoringWindow()
    drops_refused: bool = False
    """Whether a rejected program leaves instead of retrying."""
    stops_when_scored: bool = False
    """End once every scored program has finished. The report is the same, and takes less time.

    It is off for `plas simulate`, whose `--programs-out` lists the later programs too, and on for
    sweeps. See journal/simulator.md.
    """
    cost_model: CostModel = DEFAULT_COST_MODEL
    policy_cost_model: CostModel | None = None
    """The cost model that the policy sees, if it differs from the engines' `cost_model`."""
    cache_tokens: int | None = None
    """Replaces the cache size of `engine_preset`."""
    max_num_seqs: int = MAX_NUM_SEQS
    has_stock_engines: bool = False
    """Whether each engine is the adapter in front of a model of stock vLLM."""
    engine_start_s: float | None = None
    """If set, the fleet follows `plas_desired_engines`, and an engine takes this long to start."""
    engine_failures: tuple[EngineFailure, ...] = ()
    takeover_times_s: tuple[float, ...] = ()
    """At each of these times, every shard rebuilds its policy as a new owner does."""
    sends_finish: bool = True
    """Whether a client reports the end of its program, which stock clients do not."""
    probe_tenant: str | None = None
    calls_per_program_id: int | None = None
    """The last two fields are as in `WorkloadMetadata`."""


def build_default_settings(
    metadata: WorkloadMetadata, engine_count: int, engine_preset: str | None = None
) -> SimulationSettings:
    """Return the settings that a workload's `metadata` implies for `engine_count` engines.

    An `engine_preset` replaces the recorded caches.
    """
    return SimulationSettings(
        engine_count=engine_count,
        engine_preset=engine_preset or metadata.engine_preset or DEFAULT_PRESET,
        limits=Limits(context_tokens=metadata.context_tokens or Limits().context_tokens),
        engine_speeds=metadata.engine_speeds,
        shard_count=choose_shard_count(engine_count),
        scoring=metadata.scoring,
        cost_model=metadata.cost_model,
        cache_tokens=None if engine_preset else metadata.cache_tokens,
        max_num_seqs=metadata.max_num_seqs or MAX_NUM_SEQS,
        probe_tenant=metadata.probe_tenant,
        calls_per_program_id=metadata.calls_per_program_id,
    )


WorkloadSource = Path | GeneratedWorkload
"""Each worker process reads or generates the programs by itself."""


def iterate_shard_programs(
    source: WorkloadSource, shard: int, shard_count: int
) -> Iterator[WorkloadProgram]:
    def is_in_shard(tenant: str, program_id: str) -> bool:
        return locate_program(tenant, program_id, 1, shard_count)[1] == shard

    if isinstance(source, Path):
        return read_workload(source, is_in_shard)
    programs = source.generate_programs()
    return (program for program in programs if is_in_shard(program.tenant, program.program_id))
