"""`plas chaos` and `plas check --url` against real clusters."""

import json
import os
import random
import shutil
import subprocess
import sys
from collections import Counter

import pytest

from plas.bench.chaos.faults import plan_faults, select_faults
from plas.bench.chaos.nodes import wait_until
from plas.bench.workload import WorkloadCall, WorkloadProgram, write_workload
from plas.cli.main import main
from plas.deploy.local import LocalCluster
from plas.runtime.config import ConfigError

requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces require root")


def run_chaos(tmp_path, *arguments):
    """Return the verdict. The command has its own process, because it leaves our namespaces."""
    report_path = tmp_path / "verdict.json"
    command = [sys.executable, "-m", "plas", "chaos", "--data-dir", tmp_path / "run"]
    command += ["--engines", 4, "--engine-hosts", 2, "--time-scale", 2, "--warmup-s", 2]
    command += ["--gap-s", 0.5, "--report", report_path, *arguments]
    result = subprocess.run(list(map(str, command)), capture_output=True, text=True, check=False)
    assert result.returncode == 0, result.stdout + result.stderr
    return json.loads(report_path.read_text())


def test_short_chaos_run_on_the_replicated_store_breaks_no_promise(tmp_path):
    kinds = ["primary-kill-twice", "replica-empty-disk", "scheduler-restart", "engine-restart"]
    verdict = run_chaos(tmp_path, "--store", "postgres", "--faults", ",".join(kinds))
    coverage = verdict["coverage"]
    assert verdict["violations"] == []
    assert {summary["kind"] for summary in verdict["stalls"]} == {"no fault", *kinds}
    assert coverage["completed_calls"] > 0
    assert coverage["settled_totals"] == coverage["programs"]
    assert coverage["lost_attempts"] > 0
    assert coverage["complete_streams"] > 0


@requires_root
def test_one_way_partition_and_full_disk_break_no_promise(tmp_path):
    verdict = run_chaos(tmp_path, "--faults", "engine-partition-out,primary-full-disk")
    assert verdict["violations"] == []
    assert verdict["coverage"]["lost_attempts"] > 0
    scheduler_logs = (tmp_path / "run" / "cluster" / "logs").glob("scheduler-*.log")
    assert any("disk is full" in path.read_text() for path in scheduler_logs)


def count_promotions(tmp_path):
    logs = (tmp_path / "run" / "cluster" / "logs").glob("store-*.log")
    return sum(path.read_text().count("promoting at") for path in logs)


@requires_root
def test_slow_disk_causes_a_failover_only_if_the_other_disks_are_fast(tmp_path):
    faults = "primary-slow-disk,store-slow-disk"
    assert run_chaos(tmp_path, "--store", "postgres", "--faults", faults)["violations"] == []
    assert count_promotions(tmp_path) == 3  # The cluster starts twice, to mount the disks.


@requires_root
def test_scheduler_with_a_slow_link_loses_its_shard(tmp_path):
    assert run_chaos(tmp_path, "--faults", "scheduler-slow-link")["violations"] == []
    scheduler_logs = (tmp_path / "run" / "cluster" / "logs").glob("scheduler-*.log")
    assert any("lost shard" in path.read_text() for path in scheduler_logs)


def test_store_restarts_on_a_busy_core(tmp_path):
    verdict = run_chaos(tmp_path, "--store", "postgres", "--faults", "store-slow-restart")
    assert verdict["violations"] == []
    assert count_promotions(tmp_path) >= 2


@requires_root
def test_temporary_directory_with_a_mounted_disk_is_removed(tmp_path):
    command = [sys.executable, "-m", "plas", "chaos", "--faults", "primary-full-disk"]
    command += ["--engines", "2", "--engine-hosts", "1", "--time-scale", "1", "--warmup-s", "0"]
    subprocess.run(command, env=os.environ | {"TMPDIR": str(tmp_path)}, check=True)
    assert list(tmp_path.iterdir()) == []


def test_probes_of_a_running_cluster_write_a_history_that_passes(start_cluster, tmp_path):
    cluster = start_cluster("--engines", 2, "--ledger")
    history_path = tmp_path / "probes.jsonl"
    command = [sys.executable, "-m", "plas", "chaos", "--probe", cluster.url]
    with subprocess.Popen([*command, "--history", history_path]) as process:
        try:
            wait_until(
                lambda: history_path.exists() and b'"Result"' in history_path.read_bytes(),
                "a probe has a result",
            )
        finally:
            process.terminate()
    assert process.returncode == 0
    ledger_dir = str(cluster.data_dir / "ledger")
    assert main(["check", str(history_path), "--ledger", ledger_dir, "--url", cluster.url]) == 0


def test_check_catches_a_store_that_lost_acknowledged_results(start_cluster, tmp_path, capsys):
    cluster = start_cluster("--engines", 2, "--time-scale", 20, "--ledger")
    store_dir = cluster.read_processes("store")[0]["data_dir"]
    cluster.stop()
    shutil.copytree(store_dir, tmp_path / "old-store")
    cluster.start()
    calls = [WorkloadCall("a", (), None, 0.0, 100, 10), WorkloadCall("b", ("a",), "a", 0.0, 50, 10)]
    workload_path, history_path = tmp_path / "workload.jsonl", tmp_path / "history.jsonl"
    write_workload(workload_path, [WorkloadProgram("program", "tenant", 0.0, (), calls)])
    replay = [sys.executable, "-m", "plas", "replay", workload_path, "--url", cluster.url]
    subprocess.run([*replay, "--history", history_path], check=True, capture_output=True)
    check = ["check", str(history_path), "--ledger", str(cluster.data_dir / "ledger")]
    assert main([*check, "--url", cluster.url]) == 0

    cluster.stop()
    shutil.rmtree(store_dir)
    shutil.copytree(tmp_path / "old-store", store_dir)
    with pytest.raises(ConfigError, match="has lost acknowledged commit"):
        cluster.start()

    with LocalCluster(cluster.data_dir, "--engines", 2, "--clear-rollback") as cluster:
        assert main([*check, "--url", cluster.url]) == 1
    assert capsys.readouterr().out.endswith("3 violations (P1: 2, P3: 1)\n")


def test_seed_fixes_the_plan_and_every_kind_occurs_equally_often():
    faults = select_faults(["*"], is_replicated=True)
    plans = [plan_faults(faults, 2 * len(faults), random.Random(seed)) for seed in (1, 1, 2)]
    assert plans[0] == plans[1] != plans[2]
    assert Counter(fault.kind for fault in plans[0]) == {fault.kind: 2 for fault in faults}


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["--faults", "replica-*"], "no fault matches 'replica-*'"),
        (["--faults", "engine-kill"], "is not empty"),
        (["--workload", "missing.jsonl"], "cannot read workload file"),
    ],
)
def test_bad_arguments_are_rejected_before_anything_starts(tmp_path, arguments, message):
    (tmp_path / "data").write_text("keep")
    command = [sys.executable, "-m", "plas", "chaos", "--data-dir", tmp_path, *arguments]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert result.returncode == 2
    assert message in result.stderr
    assert [path.name for path in tmp_path.iterdir()] == ["data"]
