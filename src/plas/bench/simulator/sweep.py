"""Runs many simulations, one per core."""

import hashlib
from collections.abc import Iterator, Sequence
from concurrent.futures import as_completed
from functools import cache
from pathlib import Path

import msgspec
from xxhash import xxh3_64_hexdigest

from plas.bench.metadata import WorkloadMetadata
from plas.bench.report import build_report, write_report
from plas.bench.simulator.fleet import describe_simulation, open_worker_pool, simulate_fleet
from plas.bench.simulator.settings import SimulationSettings, WorkloadSource
from plas.runtime.tuning import tune_interpreter


@cache
def _compute_file_digest(path: Path, _modified_ns: int) -> str:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()


class SweepJob(msgspec.Struct, frozen=True):
    source: WorkloadSource
    metadata: WorkloadMetadata
    settings: SimulationSettings

    def build_file_name(self) -> str:
        """Equal jobs have equal names, so a repeated sweep replaces its reports."""
        file_digest = ""
        if isinstance(self.source, Path):  # Different files can have equal names and metadata.
            file_digest = _compute_file_digest(self.source, self.source.stat().st_mtime_ns)
        digest = xxh3_64_hexdigest(msgspec.json.encode([self.metadata, self.settings, file_digest]))
        return f"{self.settings.policy.name}-{digest}.json"


def _run_job(job: SweepJob, output_directory: Path) -> Path:
    result = simulate_fleet(job.source, job.settings)
    path = output_directory / job.build_file_name()
    details = describe_simulation(job.settings, result, job.metadata)
    write_report(
        path,
        build_report(result.outcomes, job.settings.scoring, job.metadata.probe_tenant),
        details,
    )
    return path


def run_sweep(
    jobs: Sequence[SweepJob], output_directory: Path, worker_count: int
) -> Iterator[Path]:
    """Yield the path of each job's JSON report as soon as it is written."""
    with open_worker_pool(min(worker_count, len(jobs)), tune_interpreter) as executor:
        futures = [executor.submit(_run_job, job, output_directory) for job in jobs]
        for future in as_completed(futures):
            yield future.result()
