"""Reloading `plas up`: keys, limits and the set of processes."""

import os
import pty
import signal
import subprocess
from dataclasses import replace

import httpx
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from plas.client import Client, PlasError
from plas.deploy.data_directory import CellSize, Identity
from plas.launcher.topology import DEFAULT_DATA_DIR, ClusterPlan, Topology, split_evenly
from plas.runtime.ports import PortReservations
from tests.engine.helpers import TIMEOUT_S, wait_until
from tests.operations.helpers import (
    AUTH_TABLE,
    PLAS,
    get_response,
    run_chain,
    run_plas,
    write_settings,
)


def test_sighup_rotates_keys_and_changes_limits_without_a_restart(start_cluster, tmp_path):
    path = write_settings(tmp_path, AUTH_TABLE)
    cluster = start_cluster("--engines", 1, "--time-scale", 20, "--config", path)
    processes, status_url = cluster.read_processes(), f"{cluster.url}/v1/cluster"
    with Client(cluster.url, api_key="tenant-key") as client:
        results = run_chain(client, "p", 1)
        new_table = AUTH_TABLE.replace("tenant-key", "new-key")
        write_settings(tmp_path, new_table + "[limits]\nbody_bytes = 5000\n")
        os.kill(cluster.pid, signal.SIGHUP)
        wait_until(lambda: get_response(status_url, "new-key").status_code == 200)
        with pytest.raises(PlasError, match="valid API key"):
            client.get_results("p")  # On a connection that the old key has opened.
    with Client(cluster.url, api_key="new-key") as client:
        assert client.get_results("p") == results
    response = httpx.put(
        f"{cluster.url}/v1/programs/p/calls/c",
        content=bytes(5001),
        headers={"x-api-key": "new-key"},
        trust_env=False,
    )
    assert response.status_code == 413
    assert cluster.read_processes() == processes


@pytest.mark.parametrize(
    ("text", "cause"),
    [("[auth", "cannot load"), ("", "turning authentication off"), (AUTH_TABLE + "x = 1", "`x`")],
    ids=["syntax", "empty", "unknown key"],
)
def test_an_invalid_settings_file_changes_nothing(start_cluster, tmp_path, text, cause):
    cluster = start_cluster("--engines", 1, "--config", write_settings(tmp_path, AUTH_TABLE))
    write_settings(tmp_path, text)
    result = run_plas("reload", "--data-dir", cluster.data_dir)
    assert (result.returncode, cause in result.stderr) == (2, True), result.stderr
    statuses = [get_response(f"{cluster.url}/v1/cluster", key) for key in (None, "tenant-key")]
    assert [response.status_code for response in statuses] == [401, 200]
    write_settings(tmp_path, AUTH_TABLE)
    assert run_plas("reload", "--data-dir", cluster.data_dir).returncode == 0
    cluster.stop()
    assert "no `plas up`" in run_plas("reload", "--data-dir", cluster.data_dir).stderr


def test_errors_of_a_child_appear_in_the_output_of_up(start_cluster):
    cluster = start_cluster("--engines", 1)
    cluster.config_path.write_text("[broken")
    os.kill(cluster.read_processes("gateway")[0]["pid"], signal.SIGHUP)
    os.kill(cluster.read_processes("scheduler")[0]["pid"], signal.SIGKILL)
    for expected in ("gateway-0: keeping the previous", "scheduler-0: cannot load configuration"):
        assert wait_until(lambda text=expected: text in (cluster.data_dir / "up.log").read_text())


def test_closing_the_terminal_stops_the_cluster(tmp_path):
    terminal, child_terminal = pty.openpty()
    command = [*PLAS, "up", "--engines", "1", "--port", "0", "--data-dir", tmp_path]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=child_terminal) as process:
        try:
            assert process.stdout.readline().startswith(b"ready ")
            os.close(child_terminal)
            os.close(terminal)
            assert process.wait(TIMEOUT_S) == 0
        finally:
            process.kill()


@settings(derandomize=True, max_examples=30, deadline=None)
@given(
    st.lists(
        st.tuples(st.integers(1, 3), st.integers(6, 40), st.integers(3, 6)), min_size=1, max_size=4
    )
)
def test_a_new_plan_has_the_requested_size_and_changes_no_running_process(sizes):
    base = Topology(DEFAULT_DATA_DIR, "127.0.0.1", 0, "http", "", 0, 0, 0, 0, [], "info")
    plan, specs_by_name = None, {}
    with PortReservations() as ports:
        for cell_count, engine_count, process_count in sizes:
            counts = dict.fromkeys(
                ("gateway_count", "scheduler_count", "engine_host_count"), process_count
            )
            topology = replace(base, engine_count=engine_count, first_group_id=1000, **counts)
            identity = Identity(cell_count, 1, "sqlite", "secret", "key")
            engine_counts = [split_evenly(engine_count, cell_count, i) for i in range(cell_count)]
            identity.cell_sizes = [CellSize("sqlite", 1, count, count) for count in engine_counts]
            plan = ClusterPlan(topology, identity, ports, plan)
            for spec in plan.processes:
                assert specs_by_name.setdefault(spec.name, spec) == spec
            for cell, expected_count in enumerate(engine_counts):
                hosts = [host for host in plan.placements.values() if host.cell == cell]
                assert sum(host.engine_count for host in hosts) == expected_count
            assert ClusterPlan(topology, identity, ports, plan).placements == plan.placements
