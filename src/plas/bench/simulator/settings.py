"""What a simulation runs."""

from collections.abc import Iterator
from pathlib import Path
from typing import Self

import msgspec

from plas.bench.metadata import EngineProfile, ScoringWindow, WorkloadMetadata, divide_engines
from plas.bench.outcomes import ModelService
from plas.bench.scenarios.generator import GeneratedWorkload
from plas.bench.simulator.program_ids import derive_session_root
from plas.bench.workload import ProgramHeader, WorkloadProgram, WorkloadSummary, read_workload
from plas.protocol.cost_model import DEFAULT_COST_MODEL, MAX_NUM_SEQS, CostModel
from plas.protocol.engines import SIMULATED_MODEL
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
    model_weights: dict[str, float] = {}
    """The models get the engines in this proportion. If it is empty, one model serves all calls."""
    model_engines: dict[str, EngineProfile] = {}
    """For each of these models, replaces the fields above that a profile has."""

    def count_model_engines(self, shard: int = 0, shard_count: int = 1) -> dict[str, int]:
        """Return the engines of each model in one of `shard_count` shards."""
        counts = divide_engines(self.engine_count, self.model_weights or {SIMULATED_MODEL: 1})
        return {model: len(range(shard, count, shard_count)) for model, count in counts.items()}

    def get_engine_profile(self, model: str | None) -> EngineProfile:
        return self.model_engines.get(model or "") or EngineProfile(
            self.engine_speeds,
            self.cost_model,
            self.cache_tokens,
            self.max_num_seqs,
            self.engine_preset,
        )

    def resize_fleet(self, engine_count: int, shard_count: int | None = None) -> Self:
        """Simulated shards share no engine, so there are at most as many as a model has engines."""
        settings = msgspec.structs.replace(self, engine_count=engine_count)
        limit = min(settings.count_model_engines().values())
        shard_count = min(shard_count or choose_shard_count(engine_count), limit)
        return msgspec.structs.replace(settings, shard_count=shard_count)


def find_model_weights(path: Path, summary: WorkloadSummary) -> dict[str, float]:
    """Without `model_engine_counts`, the models get engines in proportion to their service."""
    if summary.metadata.model_engine_counts or summary.models == {None}:
        return dict(summary.metadata.model_engine_counts)
    service = ModelService(summary.metadata)
    for program in read_workload(path):
        service.add_program(program)
    return service.compute_totals_s()


def build_default_settings(
    metadata: WorkloadMetadata,
    engine_count: int,
    engine_preset: str | None = None,
    model_weights: dict[str, float] | None = None,
) -> SimulationSettings:
    """Return the settings that a workload's `metadata` implies for `engine_count` engines.

    An `engine_preset` replaces the recorded caches, and `model_weights` the recorded proportion.
    """
    model_engines = metadata.model_engines
    if engine_preset:
        model_engines = replace_profiles(model_engines, engine_preset=None, cache_tokens=None)
    return SimulationSettings(
        engine_count=engine_count,
        engine_preset=engine_preset or metadata.engine_preset or DEFAULT_PRESET,
        limits=Limits(context_tokens=metadata.context_tokens or Limits().context_tokens),
        engine_speeds=metadata.engine_speeds,
        scoring=metadata.scoring,
        cost_model=metadata.cost_model,
        cache_tokens=None if engine_preset else metadata.cache_tokens,
        max_num_seqs=metadata.max_num_seqs or MAX_NUM_SEQS,
        probe_tenant=metadata.probe_tenant,
        calls_per_program_id=metadata.calls_per_program_id,
        model_weights=model_weights or dict(metadata.model_engine_counts),
        model_engines=model_engines,
    ).resize_fleet(engine_count)


def replace_profiles(
    profiles: dict[str, EngineProfile], **fields: object
) -> dict[str, EngineProfile]:
    return {model: msgspec.structs.replace(item, **fields) for model, item in profiles.items()}


WorkloadSource = Path | GeneratedWorkload
"""Each worker process reads or generates the programs by itself."""


def iterate_shard_programs(
    source: WorkloadSource, settings: SimulationSettings, shard: int
) -> Iterator[WorkloadProgram]:
    def is_in_shard(program: WorkloadProgram | ProgramHeader) -> bool:
        session = program.session
        root = program.program_id if session is None else derive_session_root(session)
        return locate_program(program.tenant, root, 1, settings.shard_count)[1] == shard

    if isinstance(source, Path):
        return read_workload(source, is_in_shard)
    return filter(is_in_shard, source.generate_programs())
