"""Measures a cluster under a fixed load."""

import itertools
import secrets
import time

import msgspec
import numpy as np
from numpy.typing import NDArray
from tqdm import tqdm

from plas.bench.live.resources import ResourceUsage, measure_roles, measure_steal_s
from plas.bench.live.target import Target
from plas.bench.live.throughput_worker import ThroughputJob, ThroughputUpdate, run_throughput_job
from plas.bench.live.workers import WorkerMain, WorkerPool
from plas.bench.report_text import format_table
from plas.deploy.local import LocalCluster
from plas.launcher.topology import split_evenly
from plas.runtime.config import ConfigError

SAMPLE_INTERVAL_S = 2.0
RAMP_SHARE_OF_WARMUP = 0.6
MEGABYTE = 1e6


class Load(msgspec.Struct, frozen=True):
    """Durations are in wall seconds."""

    calls_per_s: float
    program_count: int
    warmup_s: float
    duration_s: float
    worker_count: int
    seed: int


class RoleResult(msgspec.Struct):
    process_count: int
    cpu_us_per_call: float
    cores: float
    peak_memory_bytes: int
    written_bytes_per_call: float


class Interval(msgspec.Struct):
    end_s: float
    calls_per_s: float
    added_latency_p99_ms: float | None
    memory_bytes: dict[str, int]


class ThroughputResult(msgspec.Struct):
    load: Load
    call_count: int
    rejection_count: int
    calls_per_s: float
    added_latency_ms: dict[str, float]
    mean_policy_queue_ms: float
    """Over the whole run. It is not part of the added latency."""
    roles: dict[str, RoleResult]
    cluster_cpu_us_per_call: float
    cluster_peak_memory_bytes: int
    """The totals of the cluster leave out the role `client`."""
    stolen_cores: float
    """The mean steal time. If it is not near 0, the latency is partly the host's."""
    idle_memory_bytes: dict[str, int]
    intervals: list[Interval]


class _Sample(msgspec.Struct):
    elapsed_s: float
    usages: dict[str, ResourceUsage]
    steal_s: float = msgspec.field(default_factory=measure_steal_s)

    def get_memory_bytes(self) -> dict[str, int]:
        return {role: usage.memory_bytes for role, usage in self.usages.items()}


def _build_jobs(load: Load, target: Target) -> list[ThroughputJob]:
    assert target.cluster is not None
    run_id = secrets.token_hex(3)
    return [
        ThroughputJob(
            target=target,
            worker_index=index,
            worker_count=load.worker_count,
            seed=load.seed,
            id_prefix=f"{run_id}-w{index}-p",
            program_count=split_evenly(load.program_count, load.worker_count, index),
            call_interval_s=load.program_count / load.calls_per_s,
            ramp_s=load.warmup_s * RAMP_SHARE_OF_WARMUP,
            end_s=load.warmup_s + load.duration_s,
            time_scale=target.cluster.time_scale,
        )
        for index in range(load.worker_count)
    ]


def run_throughput(
    cluster: LocalCluster | None,
    target: Target,
    load: Load,
    run_job: WorkerMain[ThroughputUpdate] = run_throughput_job,
) -> ThroughputResult:
    """Send `load` to `target`, and measure the clients and the processes of `cluster`, if any.

    Raises `ConfigError` on a wrong answer, or if a process of `cluster` restarts.
    """
    processes = cluster.read_pids() if cluster else []
    end_s = load.warmup_s + load.duration_s
    # The last sample precedes the end, at which the workers cancel their programs.
    sample_times = np.linspace(
        load.warmup_s, end_s - min(0.5, load.duration_s / 2), int(end_s / SAMPLE_INTERVAL_S) + 2
    ).tolist()
    samples: list[_Sample] = []
    total = ThroughputUpdate()
    with WorkerPool(run_job, _build_jobs(load, target)) as pool:
        clients = [("client", pid) for pid in pool.get_pids()]
        started_at = pool.start()
        idle_sample = _Sample(0.0, measure_roles(processes + clients))
        with tqdm(total=round(end_s), unit="s", leave=False, disable=None) as bar:
            for _, update in pool.receive_updates():
                total.completed_s += update.completed_s
                total.added_latency_s += update.added_latency_s
                total.policy_queue_s += update.policy_queue_s
                total.rejection_count += update.rejection_count
                elapsed_s = time.time() - started_at
                bar.update(min(round(elapsed_s), round(end_s)) - bar.n)
                if sample_times and sample_times[0] <= elapsed_s < end_s:
                    usages = measure_roles(processes + clients)
                    samples.append(_Sample(time.time() - started_at, usages))
                    sample_times = [item for item in sample_times if item > elapsed_s]
        if pool.stop_signal:
            raise KeyboardInterrupt
    if cluster and processes != cluster.read_pids():
        raise ConfigError(f"a process restarted during the run; see {cluster.data_dir / 'logs'}")
    return _summarize_run(load, total, idle_sample, samples)


def _summarize_run(
    load: Load, total: ThroughputUpdate, idle_sample: _Sample, samples: list[_Sample]
) -> ThroughputResult:
    order = np.argsort(total.completed_s)
    completed_s = np.asarray(total.completed_s)[order]
    latencies_ms: NDArray[np.float64] = np.asarray(total.added_latency_s)[order] * 1000

    def select_latencies(first: _Sample, last: _Sample) -> NDArray[np.float64]:
        start, stop = np.searchsorted(completed_s, [first.elapsed_s, last.elapsed_s]).tolist()
        return latencies_ms[int(start) : int(stop)]

    if len(samples) < 2 or not len(measured_ms := select_latencies(samples[0], samples[-1])):
        raise ConfigError(f"no call completed in the {load.duration_s:g} s of --duration-s")
    first, last = samples[0], samples[-1]
    call_count, duration_s = len(measured_ms), last.elapsed_s - first.elapsed_s
    roles = {}
    for role, usage in last.usages.items():
        cpu_s = usage.cpu_s - first.usages[role].cpu_s
        roles[role] = RoleResult(
            usage.process_count,
            cpu_s / call_count * 1e6,
            cpu_s / duration_s,
            max(sample.usages[role].memory_bytes for sample in samples),
            (usage.written_bytes - first.usages[role].written_bytes) / call_count,
        )
    intervals = []
    for previous, sample in itertools.pairwise(samples):
        interval_ms = select_latencies(previous, sample)
        rate = len(interval_ms) / (sample.elapsed_s - previous.elapsed_s)
        p99_ms = float(np.percentile(interval_ms, 99)) if len(interval_ms) else None
        intervals.append(Interval(sample.elapsed_s, rate, p99_ms, sample.get_memory_bytes()))
    cluster_roles = [result for role, result in roles.items() if role != "client"]
    ranks = {"p50": 50, "p99": 99, "p99.9": 99.9, "max": 100}
    return ThroughputResult(
        load,
        call_count,
        total.rejection_count,
        call_count / duration_s,
        {name: float(np.percentile(measured_ms, rank)) for name, rank in ranks.items()},
        total.policy_queue_s / len(completed_s) * 1000,
        roles,
        sum(result.cpu_us_per_call for result in cluster_roles),
        sum(result.peak_memory_bytes for result in cluster_roles),
        (last.steal_s - first.steal_s) / duration_s,
        idle_sample.get_memory_bytes(),
        intervals,
    )


def format_throughput(result: ThroughputResult) -> str:
    rows = [("Role", "Processes", "CPU us/call", "Cores", "Peak MB", "Disk bytes/call")]
    rows += [
        (
            name,
            str(role.process_count),
            f"{role.cpu_us_per_call:.0f}",
            f"{role.cores:.2f}",
            f"{role.peak_memory_bytes / MEGABYTE:.0f}",
            f"{role.written_bytes_per_call:.0f}",
        )
        for name, role in result.roles.items()
    ]
    latencies = ", ".join(f"{name} {ms:.1f} ms" for name, ms in result.added_latency_ms.items())
    lines = [
        format_table(rows),
        f"mean time in the policy's queue {result.mean_policy_queue_ms:.1f} ms",
        f"CPU steal time {result.stolen_cores:.2f} cores",
        f"{result.call_count} calls measured, all answers correct, "
        f"{result.rejection_count} rejections",
        f"{result.calls_per_s:.0f} calls/s of {result.load.calls_per_s:g} offered, "
        f"{result.load.program_count} live programs",
        f"added latency {latencies}",
    ]
    if result.roles.keys() != {"client"}:
        lines.append(
            f"cluster CPU {result.cluster_cpu_us_per_call:.0f} us/call, "
            f"peak memory {result.cluster_peak_memory_bytes / MEGABYTE:.0f} MB"
        )
    return "\n".join(lines)
