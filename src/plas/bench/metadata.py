"""The `metadata` of a workload file: its origin, its engines and its scoring window."""

import statistics
from collections.abc import Mapping
from typing import Annotated

import msgspec
from xxhash import xxh3_64_hexdigest

from plas.protocol.cost_model import DEFAULT_COST_MODEL, ENGINE_PRESETS, CostModel
from plas.protocol.settings import PositiveFloat, PositiveInt
from plas.runtime.config import ConfigError

# Control characters are excluded because they separate the parts of a program's key.
Identifier = Annotated[str, msgspec.Meta(min_length=1, pattern=r"\A[^\x00-\x1f\x7f]*\Z")]
Seconds = Annotated[float, msgspec.Meta(ge=0, le=1e12)]
EnginePreset = Annotated[str, msgspec.Meta(pattern=rf"\A({'|'.join(ENGINE_PRESETS)})\Z")]


class ScoringWindow(msgspec.Struct, frozen=True):
    """Programs with `start_s <= arrival_s < end_s` are scored. None means no limit."""

    start_s: Seconds = 0.0
    end_s: Seconds | None = None
    stop_s: Seconds | None = None
    """When the run stops. A program that has not finished by then counts as infinitely slow."""

    def contains(self, arrival_s: float) -> bool:
        return self.start_s <= arrival_s and (self.end_s is None or arrival_s < self.end_s)


class EngineProfile(msgspec.Struct, frozen=True, omit_defaults=True):
    """The engines of one model. None stands for the default."""

    engine_speeds: tuple[PositiveFloat, ...] = ()
    cost_model: CostModel = DEFAULT_COST_MODEL
    cache_tokens: PositiveInt | None = None
    max_num_seqs: PositiveInt | None = None
    engine_preset: EnginePreset | None = None

    def compute_mean_speed(self) -> float:
        return statistics.fmean(self.engine_speeds) if self.engine_speeds else 1.0


class WorkloadMetadata(msgspec.Struct, frozen=True, omit_defaults=True):
    """How a file was generated. It supplies the defaults of `simulate` and `replay`."""

    scenario: str = ""
    seed: int | None = None
    load: PositiveFloat | None = None
    engine_count: PositiveInt | None = None
    engine_speeds: tuple[PositiveFloat, ...] = ()
    scoring: ScoringWindow = ScoringWindow()
    cost_model: CostModel = DEFAULT_COST_MODEL
    cache_tokens: PositiveInt | None = None
    max_num_seqs: PositiveInt | None = None
    """This field and the two before it describe the engines of a recording."""
    probe_tenant: str | None = None
    """The tenant that the report compares with all other tenants."""
    calls_per_program_id: PositiveInt | None = None
    """In a simulation, each program of `probe_tenant` takes a new ID after this many calls."""
    engine_preset: EnginePreset | None = None
    context_tokens: PositiveInt | None = None
    """A recording sets the last two fields if it has a host tier or exceeds the default context."""
    source_digest: str = ""
    """Of the inputs and options that no other field states, so that only seeds share a row."""
    model_engine_counts: dict[Identifier, int] = {}
    """A call without a `model` uses the first of these models."""
    model_engines: dict[Identifier, EngineProfile] = {}
    """For each of these models, replaces the fields above that a profile has."""

    def __post_init__(self) -> None:
        counts = self.model_engine_counts
        for model, count in counts.items():
            if count < 1:
                raise ValueError(f"model_engine_counts gives the model {model!r} {count} engines")
        if counts and self.engine_count not in (None, total := sum(counts.values())):
            raise ValueError(
                f"model_engine_counts has {total} engines, but engine_count is {self.engine_count}"
            )
        if counts and (unknown := self.model_engines.keys() - counts):
            raise ValueError(f"model_engine_counts lacks the model {min(unknown)!r}")

    def __hash__(self) -> int:
        """The generated method cannot hash a dictionary."""
        return hash((self.scenario, self.seed, self.load, self.engine_count, self.source_digest))

    def get_engine_count(self) -> int | None:
        return self.engine_count or sum(self.model_engine_counts.values()) or None

    def get_engine_profile(self, model: str | None) -> EngineProfile:
        return self.model_engines.get(model or "") or EngineProfile(
            self.engine_speeds,
            self.cost_model,
            self.cache_tokens,
            self.max_num_seqs,
            self.engine_preset,
        )


def compute_source_digest(*sources: object) -> str:
    return xxh3_64_hexdigest(msgspec.msgpack.encode(sources))


def divide_engines(engine_count: int, model_weights: Mapping[str, float]) -> dict[str, int]:
    """Give each model one engine, and the others in proportion to the weights (Webster's method).

    No model loses an engine if `engine_count` grows.
    """
    if engine_count < len(model_weights):
        raise ConfigError(
            f"each of the models {list(model_weights)} needs an engine, "
            f"but the engine count is {engine_count}"
        )
    counts = dict.fromkeys(model_weights, 1)
    for _ in range(engine_count - len(counts) if counts else 0):
        counts[max(counts, key=lambda model: model_weights[model] / (counts[model] + 0.5))] += 1
    return counts
