"""One chaos run: start a cluster, inject faults one at a time under load, re-read and check."""

import random
import time
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

import httpx
import uvloop

from plas.bench.chaos.faults import Fault, Injector, plan_faults
from plas.bench.chaos.load import Replays, run_probes
from plas.bench.chaos.nodes import Node, Nodes, RecoveryError, wait_until
from plas.bench.chaos.probes import Probes
from plas.bench.chaos.sandbox import Sandbox
from plas.bench.checker.evidence import Violation, load_evidence
from plas.bench.checker.reread import reread_history
from plas.bench.checker.verdict import Verdict, check_evidence
from plas.bench.history import HistoryWriter, Outage
from plas.deploy.local import LocalCluster

FIRST_GROUP_ID = 61000
DRAIN_TIMEOUT_S = 600.0


@dataclass(frozen=True)
class ChaosSettings:
    directory: Path
    workload_path: Path
    up_arguments: list[object]
    faults: list[Fault]
    fault_count: int
    seed: int
    warmup_s: float
    gap_s: float
    """Wall seconds between the recovery from one fault and the next fault."""


class FaultDriver:
    def __init__(
        self, nodes: Nodes, injector: Injector, probes: Probes, history: HistoryWriter
    ) -> None:
        self._nodes = nodes
        self._injector = injector
        self._probes = probes
        self._history = history

    def inject_fault(self, fault: Fault, rng: random.Random, gap_s: float) -> str:
        """Inject `fault` after `gap_s`, wait for the recovery, and return a line of progress."""
        gap_s *= rng.uniform(0.5, 1.5)
        time.sleep(gap_s)
        node = self._choose_node(fault, rng)
        if fault.prepare is not None:
            started_at = time.time()
            fault.prepare(self._injector, node)
            self._history.write(Outage(f"{fault.kind}-copy", node.name, started_at, time.time()))
            self._wait_for_health()
            time.sleep(gap_s)
        status = self._nodes.fetch_status()
        load = round(status["live_program_count"] / status["engine_count"], 1)
        target = {"cluster": "everything", "store": "every member"}.get(fault.target, node.name)
        prefixes = {"engine": (f"{node.name}/",), "cluster": ("",)}.get(fault.target, ())
        started_at = time.time()
        try:
            with fault.inject(self._injector, node):
                time.sleep(fault.duration_s)
            self._wait_for_health()
            healthy_at = time.time()
            wait_until(
                lambda: min(self._probes.progressed_at) > healthy_at,
                "every probe has made progress",
            )
        finally:
            outage = Outage(fault.kind, target, started_at, time.time(), prefixes, False, load)
            self._history.write(outage)
        takeover_count = sum(
            after["epoch"] - before["epoch"]
            for before, after in zip(
                status["shards"], self._nodes.fetch_status()["shards"], strict=True
            )
        )
        return (
            f"{fault.kind} of {target} at {started_at:.1f}, {load:g} programs per engine: "
            f"healthy after {outage.ended_at - started_at:.1f} s, {takeover_count} takeovers"
        )

    def _choose_node(self, fault: Fault, rng: random.Random) -> Node:
        self._wait_for_health()
        candidates = self._nodes.list_targets(fault.target)
        if not candidates:
            raise RecoveryError(f"the cluster has no {fault.target} although no fault is active")
        # One draw whatever the number of candidates, so that a seed repeats its later draws.
        draw = rng.random()
        if fault.target == "engine":
            # Placement can keep all probes off a host, whose loss would then show no stall.
            return max(candidates, key=self._nodes.count_probe_lines)
        return candidates[int(draw * len(candidates))]

    def _wait_for_health(self) -> None:
        wait_until(self._nodes.is_healthy, "every node serves again")


def _mount_store_disks(cluster: LocalCluster, sandbox: Sandbox) -> None:
    """Start the cluster once, which creates its stores, and move each to a disk of its own."""
    with cluster:
        directories = [Path(entry["data_dir"]) for entry in cluster.read_processes("store")]
    for directory in directories:
        sandbox.move_to_disk(directory)


def _inject_faults(
    settings: ChaosSettings, nodes: Nodes, sandbox: Sandbox | None, history_dir: Path
) -> list[str]:
    """Return the errors of the load, and raise `RecoveryError` if the cluster stays down."""
    rng = random.Random(settings.seed)
    plan = plan_faults(settings.faults, settings.fault_count, rng)
    with (
        Replays(settings.workload_path, settings.directory) as replays,
        run_probes(nodes.gateway_urls, history_dir / "probes.jsonl") as probes,
        HistoryWriter(history_dir / "outages.jsonl") as history,
    ):
        replays.start(nodes.gateway_urls, history_dir)
        time.sleep(settings.warmup_s)
        driver = FaultDriver(nodes, Injector(nodes, sandbox), probes, history)
        for number, fault in enumerate(plan, 1):
            if not replays.is_running():
                print(f"the workload ended after {number - 1} faults")
                break
            line = driver.inject_fault(fault, rng, settings.gap_s)
            print(f"{number}/{len(plan)} {line}", flush=True)
    return replays.list_errors()


def run_chaos(settings: ChaosSettings) -> Verdict:
    """Call this from the main thread, which network and disk faults move into a `Sandbox`."""
    history_dir = settings.directory / "history"
    history_dir.mkdir()
    up_arguments = [*settings.up_arguments, "--ledger"]
    sandbox = None
    if any(fault.needs_sandbox for fault in settings.faults):
        sandbox = Sandbox()
        up_arguments += ["--first-group-id", FIRST_GROUP_ID]
    cluster = LocalCluster(settings.directory / "cluster", *up_arguments)
    with ExitStack() as stack:
        if sandbox is not None and any(fault.needs_disks for fault in settings.faults):
            _mount_store_disks(cluster, stack.enter_context(sandbox))
        stack.enter_context(cluster)
        nodes = Nodes(cluster)
        try:
            errors = _inject_faults(settings, nodes, sandbox, history_dir)
            print("re-reading every call", flush=True)
            paths, reread_path = sorted(history_dir.iterdir()), history_dir / "reread.jsonl"
            uvloop.run(reread_history(paths, nodes.gateway_urls, reread_path, DRAIN_TIMEOUT_S))
        except (RecoveryError, httpx.HTTPError) as error:
            errors = [f"the cluster does not serve: {error}"]
    evidence = load_evidence(sorted(history_dir.iterdir()), [cluster.data_dir / "ledger"])
    verdict = check_evidence(evidence)
    if count := verdict.coverage.cancelled_or_failed_calls:
        errors.append(f"{count} calls were cancelled or failed, which no client asked for")
    verdict.violations[:0] = [Violation("run", "", "", "", message) for message in errors]
    return verdict
