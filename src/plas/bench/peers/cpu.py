"""CPU time per call of plas and of a peer router, on the same conversations."""

import contextlib
import statistics
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Literal

import msgspec
from msgspec.structs import replace

from plas.bench.live.chat import STOCK_ID_HEADERS
from plas.bench.live.replay import run_replay
from plas.bench.live.replay_worker import ReplayJob
from plas.bench.live.resources import measure_roles
from plas.bench.live.target import Target, probe_target
from plas.bench.peers.deployment import Deployment, deploy_peer
from plas.bench.peers.engines import Fleet
from plas.bench.peers.routers import RouterSettings
from plas.bench.report_text import format_table
from plas.bench.workload import scan_workload
from plas.deploy.local import LocalCluster
from plas.runtime.config import ConfigError

CONTROL_PLANE_ROLES = ("router", "gateway", "scheduler")


class Variant(msgspec.Struct, frozen=True):
    is_peer: bool
    api: Literal["native", "chat"]
    is_streaming: bool
    is_stock: bool = False
    """The client names only its session, and does not finish programs."""


VARIANTS = {
    "peer": Variant(True, "chat", False),
    "chat": Variant(False, "chat", False),
    "stock": Variant(False, "chat", False, is_stock=True),
    "native": Variant(False, "native", False),
    "peer-stream": Variant(True, "chat", True),
    "chat-stream": Variant(False, "chat", True),
}


class Measurement(msgspec.Struct):
    workload: str
    variant: str
    call_count: int
    calls_per_s: float
    cpu_us_per_call: dict[str, float]
    """By role."""

    def sum_control_plane_us(self) -> float:
        return sum(self.cpu_us_per_call.get(role, 0.0) for role in CONTROL_PLANE_ROLES)


@contextlib.contextmanager
def _deploy_plas(fleet: Fleet, data_directory: Path) -> Iterator[Deployment]:
    """Use one process per role of the control plane, as the peer is one process."""
    up_arguments = [
        f"--engines={fleet.engine_count}",
        f"--engine-preset={fleet.engine_preset}",
        f"--time-scale={fleet.time_scale}",
        f"--engine-hosts={fleet.engine_host_count}",
        "--gateways=1",
        "--schedulers=1",
    ]
    with LocalCluster(data_directory, *up_arguments) as cluster:
        processes = cluster.read_pids()
        yield Deployment(cluster.url, processes)
        if processes != cluster.read_pids():
            raise ConfigError("a process of the cluster restarted during the run")


def measure_cpu(
    workload_path: Path, variant_name: str, router: RouterSettings, fleet: Fleet, worker_count: int
) -> Measurement:
    """Replay the file on a new deployment. Raises `ConfigError` unless every answer is right."""
    variant = VARIANTS[variant_name]
    call_count = scan_workload(workload_path).call_count
    with (
        tempfile.TemporaryDirectory(prefix="plas-peers-") as directory,
        deploy_peer(router, fleet, Path(directory))
        if variant.is_peer
        else _deploy_plas(fleet, Path(directory)) as deployment,
    ):
        target = probe_target(Target([deployment.url], variant.api, variant.is_streaming))
        if variant.is_stock:
            target = replace(target, finishes_programs=False, id_headers=STOCK_ID_HEADERS)
        job = ReplayJob(workload_path, target, fleet.time_scale, 0, 1, 0, "", None, None)
        initial_usages = measure_roles(deployment.processes)
        result = run_replay(job, worker_count, call_count)
        final_usages = measure_roles(deployment.processes)
    if result.stop_signal:
        raise KeyboardInterrupt
    if result.call_count != call_count:
        raise ConfigError(f"{variant_name} answered {result.call_count} of {call_count} calls")
    cpu_us_per_call = {
        role: (usage.cpu_s - initial_usages[role].cpu_s) / call_count * 1e6
        for role, usage in final_usages.items()
    }
    return Measurement(
        workload_path.stem, variant_name, call_count, call_count / result.wall_s, cpu_us_per_call
    )


def format_measurements(measurements: list[Measurement]) -> str:
    """Show medians over the repeats, and the ratio to the peer with the same streaming mode."""
    groups: dict[tuple[str, str], list[Measurement]] = {}
    for measurement in measurements:
        groups.setdefault((measurement.workload, measurement.variant), []).append(measurement)
    totals_us = {
        key: [item.sum_control_plane_us() for item in group] for key, group in groups.items()
    }
    roles = ("gateway", "scheduler", "store")
    rows: list[tuple[str, ...]] = [
        ("Workload", "Variant", "Calls/s", "us/call", "Range", "Of peer", *roles)
    ]
    for (workload, variant), group in groups.items():
        total_us = totals_us[workload, variant]
        peer_variant = "peer-stream" if VARIANTS[variant].is_streaming else "peer"
        peer_us = totals_us.get((workload, peer_variant))
        role_us = [
            statistics.median(item.cpu_us_per_call.get(role, 0.0) for item in group)
            for role in roles
        ]
        rows.append(
            (
                workload,
                variant,
                f"{statistics.median(item.calls_per_s for item in group):.0f}",
                f"{statistics.median(total_us):.0f}",
                f"{min(total_us):.0f} to {max(total_us):.0f}",
                f"{statistics.median(total_us) / statistics.median(peer_us):.2f}"
                if peer_us
                else "",
                *(f"{cpu_us:.0f}" if cpu_us else "" for cpu_us in role_us),
            )
        )
    return format_table(rows)
