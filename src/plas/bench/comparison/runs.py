"""Reads JSON reports, and groups the runs that differ only in their seed."""

import math
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

import msgspec

from plas.bench.report import ArrivalInterval, Percentiles, WorkDecile
from plas.bench.simulator.settings import SimulationSettings
from plas.bench.simulator.timeline import SAMPLE_INTERVAL_S, Sample
from plas.bench.workload import WorkloadMetadata
from plas.protocol.settings import PolicySettings
from plas.runtime.config import ConfigError


class Run(msgspec.Struct):
    """The fields of a report that comparisons use. A report of `replay` has no `settings`."""

    unfinished_count: int
    short_slowdown: Percentiles
    slowdown: Percentiles
    mean_completion_s: float | None
    long_completion_s: Percentiles
    refused_share: float
    max_wait_s: float
    prefill_over_minimum: float
    work_deciles: list[WorkDecile]
    intervals: list[ArrivalInterval]
    workload: WorkloadMetadata = WorkloadMetadata()
    settings: SimulationSettings | None = None
    sample_interval_s: float = SAMPLE_INTERVAL_S
    timeline: list[Sample] = []
    load: float | None = None
    """The load on the simulated fleet, whose size can differ from the workload's."""
    goodput: float | None = None


class Setup(NamedTuple):
    """What the policies of one comparison have in common."""

    name: str
    load: float

    def __str__(self) -> str:
        return f"{self.name}, load {self.load:g}" if self.load else self.name


Comparison = dict[Setup, dict[str, list[Run]]]
"""The runs of each setup by the label of their policy."""


def get_p99(percentiles: Percentiles) -> float | None:
    """Restore the infinity that JSON stores as null. None means that there are no values."""
    return math.inf if percentiles.count and percentiles.p99 is None else percentiles.p99


def _label_policy(policy: PolicySettings) -> str:
    parameters = dict(policy.parameters)
    if policy.promotion_threshold_s != PolicySettings().promotion_threshold_s:
        parameters["promotion_threshold_s"] = policy.promotion_threshold_s
    parts = [
        f"{name}={value if isinstance(value, str) else format(value, 'g')}"
        for name, value in parameters.items()
    ]
    return ":".join([policy.name, *parts])


def _read_run(path: Path) -> Run:
    try:
        return msgspec.json.decode(path.read_text(encoding="utf-8-sig"), type=Run)
    except (OSError, UnicodeError, msgspec.DecodeError) as error:
        raise ConfigError(f"cannot read the report {path}: {error}") from error


def read_comparison(paths: Iterable[Path]) -> Comparison:
    """A directory stands for its JSON files."""
    comparison: Comparison = defaultdict(lambda: defaultdict(list))
    for path in paths:
        for file in sorted(path.glob("*.json")) if path.is_dir() else [path]:
            run = _read_run(file)
            name, label = run.workload.scenario or "workload", file.stem
            if settings := run.settings:
                name += f" on {settings.engine_count} {settings.engine_preset} engines"
                label = _label_policy(settings.policy)
            comparison[Setup(name, run.load or run.workload.load or 0.0)][label].append(run)
    if not comparison:
        raise ConfigError("there are no JSON reports to compare")
    return {setup: dict(sorted(runs.items())) for setup, runs in sorted(comparison.items())}
