"""`plas status` does not pass while a restarted node is absent."""

import math
import subprocess
from unittest.mock import Mock

from plas.protocol.wire import HostSummary, Ping
from plas.scheduler.server.departures import RESTART_TIMEOUT_S, DepartureTracker
from tests.engine.helpers import TIMEOUT_S, wait_until
from tests.operations.helpers import PLAS, get_status, run_plas


def test_status_waits_for_a_host_that_was_stopped_with_sigterm(start_cluster, start_process):
    cluster = start_cluster("--engines", 1)
    command = (*PLAS, "engine", "--config", cluster.config_path, "--name", "added")
    host = start_process(*command)
    wait_until(lambda: get_status(cluster.url)["engine_count"] == 2)
    host.terminate()
    host.wait()
    wait_until(lambda: get_status(cluster.url)["engine_count"] == 1)
    wait_until(lambda: "engine added" in get_status(cluster.url)["departed_nodes"])

    def restart_while_status_waits():
        """Return false if the command has not waited, as it does after a shard's late answer."""
        status_command = [*PLAS, "status", "--url", cluster.url]
        with subprocess.Popen(status_command, stderr=subprocess.PIPE, text=True) as status:
            if has_waited := "engine added" in status.stderr.readline():
                start_process(*command)
            status.wait(TIMEOUT_S)
        return has_waited

    wait_until(restart_while_status_waits)
    assert "engine added" not in get_status(cluster.url)["departed_nodes"]
    wait_until(lambda: run_plas("status", "--url", cluster.url).returncode == 0)


def test_host_whose_servers_have_moved_to_other_hosts_has_not_departed():
    tracker, host = DepartureTracker(), Mock()
    for summary in (HostSummary("a", 1, 2), HostSummary("a", 1, 0, is_spare=True)):
        tracker.update({host: Ping("engine_host", 0, summary)}, [], 0.0)
    assert tracker.list_nodes() == []


def test_node_is_departed_until_it_returns_or_the_timeout_after_its_end():
    tracker, host = DepartureTracker(), Mock()
    gateways = {Mock(get_peer_host=lambda: "10.0.0.1"): Ping("gateway") for _ in range(2)}
    one_gateway = dict([*gateways.items()][:1])
    serving, draining = ({host: Ping("engine_host", 0, HostSummary("a", 1, n))} for n in (2, 0))
    tracker.update(gateways | serving, ["s:1", "s:2"], 0.0)
    assert tracker.list_nodes() == []
    tracker.update(one_gateway | draining, ["s:1"], 1.0)
    assert sorted(tracker.list_nodes()) == ["engine a", "gateway 10.0.0.1", "scheduler s:2"]
    tracker.update(gateways | draining, ["s:1", "s:2"], 2.0)
    tracker.update(gateways | draining, ["s:1", "s:2"], 100.0)
    tracker.update(gateways, ["s:1", "s:2"], 99.0 + RESTART_TIMEOUT_S)
    assert tracker.list_nodes() == ["engine a"]
    tracker.update(gateways, ["s:1", "s:2"], 100.0 + RESTART_TIMEOUT_S)
    assert tracker.list_nodes() == []


def test_status_prints_the_proved_bound(start_cluster):
    cluster = start_cluster("--engines", 1)
    bound_s = math.ceil(get_status(cluster.url)["worst_case_bound_s"])
    output = run_plas("status", "--data-dir", cluster.data_dir).stdout
    assert f"progress bound {bound_s:,} s" in output
