"""Reads JSON reports, and groups the runs that differ only in their seed."""

import math
import re
from collections import defaultdict
from collections.abc import Hashable, Iterable
from pathlib import Path
from typing import NamedTuple

import msgspec

from plas.bench.comparison.labels import build_labels
from plas.bench.metadata import WorkloadMetadata
from plas.bench.report import ArrivalInterval, Percentiles, WorkDecile
from plas.bench.simulator.settings import SimulationSettings
from plas.bench.simulator.timeline import SAMPLE_INTERVAL_S, Sample
from plas.runtime.config import ConfigError


class Run(msgspec.Struct):
    """The fields of a report that comparisons use. A report of `replay` has no `settings`."""

    program_count: int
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
    """What the policies of one comparison have in common. A live run has no engine count."""

    workload: str
    engine_preset: str
    engine_count: int
    load: float
    offered_engines: float
    """The load times the engine count, which the fleets of one sweep share. 0 if it is unknown."""

    @property
    def name(self) -> str:
        fleet = f" on {self.engine_count} {self.engine_preset} engines" if self.engine_count else ""
        return self.workload + fleet

    @property
    def demand(self) -> tuple[str, str, float]:
        return self.workload, self.engine_preset, self.offered_engines

    def __str__(self) -> str:
        return f"{self.name}, load {self.load:g}" if self.load else self.name


Comparison = dict[Setup, dict[str, list[Run]]]
"""The runs of each setup by the label of their policy."""


def get_p99(percentiles: Percentiles) -> float | None:
    """Restore the infinity that JSON stores as null. None means that there are no values."""
    return math.inf if percentiles.count and percentiles.p99 is None else percentiles.p99


def get_target_p99(run: Run) -> float:
    """Starving long programs makes any policy look fast, so such a run counts as infinite."""
    p99 = get_p99(run.short_slowdown) or get_p99(run.slowdown)
    return math.inf if run.unfinished_count or p99 is None else p99


def _read_run(path: Path) -> Run:
    try:
        return msgspec.json.decode(path.read_text(encoding="utf-8-sig"), type=Run)
    except (OSError, UnicodeError, msgspec.DecodeError) as error:
        raise ConfigError(f"cannot read the report {path}: {error}") from error


def _build_natural_key(text: str) -> list[str | float]:
    parts = re.split(r"(\d+(?:\.\d+)?)", text)
    return [float(part) if index % 2 else part for index, part in enumerate(parts)]


def _find_variant(variants: dict[Hashable, list[Hashable]], key: Hashable, value: Hashable) -> int:
    """Return the index of `value` among the distinct values of `key`, to which it is added."""
    values = variants.setdefault(key, [])
    if value not in values:
        values.append(value)
    return values.index(value)


def _build_setup(run: Run, known_workloads: dict[Hashable, list[Hashable]]) -> Setup:
    """Workloads of one name are variants if their metadata differs in more than seed and demand.

    Different files can have equal metadata, so their programs' sizes tell them apart.
    """
    metadata, settings = run.workload, run.settings
    name = metadata.scenario or "workload"
    source = msgspec.structs.replace(
        metadata, seed=None, load=None, engine_count=None, model_engine_counts={}
    )
    sizes = (run.program_count, *(round(item.max_service_s, 6) for item in run.work_deciles))
    file_index = _find_variant(known_workloads, (metadata, settings is None), sizes)
    if index := _find_variant(known_workloads, name, (source, file_index)):
        name += f" (variant {index + 1})"
    fleet = (settings.engine_preset, settings.engine_count) if settings else ("", 0)
    offered_engines = round((metadata.load or 0.0) * (metadata.get_engine_count() or 0), 6)
    return Setup(name, *fleet, run.load or metadata.load or 0.0, offered_engines)


def read_comparison(paths: Iterable[Path]) -> Comparison:
    """A directory is expanded to its JSON files. A file that is named twice counts once."""
    files = {
        file.resolve(): file
        for path in paths
        for file in (sorted(path.glob("*.json")) if path.is_dir() else [path])
    }
    runs_by_setup: dict[Setup, dict[Path, Run]] = defaultdict(dict)
    known_workloads: dict[Hashable, list[Hashable]] = {}
    for file in files.values():
        run = _read_run(file)
        runs_by_setup[_build_setup(run, known_workloads)][file] = run
    if not runs_by_setup:
        raise ConfigError("there are no JSON reports to compare")
    comparison: Comparison = {}
    for setup in sorted(runs_by_setup, key=lambda item: (_build_natural_key(item[0]), *item[1:])):
        runs = runs_by_setup[setup]
        # A ranking joins the rows of one demand by their labels.
        peers = (item for key, item in runs_by_setup.items() if key.demand == setup.demand)
        labels = build_labels({file: run.settings for item in peers for file, run in item.items()})
        comparison[setup] = {
            label: [run for file, run in runs.items() if labels[file] == label]
            for label in sorted({labels[file] for file in runs}, key=_build_natural_key)
        }
    return comparison
