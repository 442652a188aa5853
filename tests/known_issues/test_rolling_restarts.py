"""Open bugs of restarts and upgrades."""

import asyncio
import signal
from contextlib import suppress

import httpx
import pytest

from plas.store.interface import SCHEMA_VERSION, StorePermanentError
from tests.engine.helpers import TIMEOUT_S, wait_until
from tests.fault_simulation.test_cell_outage import Conversation, start_request
from tests.known_issues.marks import check_promise, mark_open_bug, parametrize_trigger
from tests.operations.conftest import allocate_port, start_process
from tests.operations.helpers import signal_process, suspend_restarts
from tests.operations.nginx import is_listening
from tests.operations.test_haproxy import HAPROXY, build_configuration
from tests.store.election_simulation.cluster import SimulatedCluster
from tests.store.election_simulation.test_scenarios import run_in_virtual_time
from tests.store.postgres_server import PostgresServer
from tests.store.test_postgres_proofs import connect_store
from tests.store.writer import open_and_acquire

__all__ = ["allocate_port", "start_process"]


@pytest.mark.parametrize("restarted_name", "ab")
@parametrize_trigger("is_supervisor_running", "a member that sends statuses does not count as lost")
def test_commits_continue_after_a_clean_restart_beside_a_member_with_a_full_disk(
    restarted_name, is_supervisor_running
):
    cluster, commit_counts = SimulatedCluster(0), []
    restarted, full = cluster.members[restarted_name], cluster.members["c"]

    async def restart_member():
        full._context.is_disk_full = lambda: True
        for task in (full.task, full._tasks[-1], *full._patroni_tasks):
            task.cancel()  # Only its statuses continue.
        full.etcd.crash()
        full.database.stop_server()
        if not is_supervisor_running:
            full.kill()
        await asyncio.sleep(30)
        await restarted.stop()
        restarted.start()
        for _ in range(2):
            await asyncio.sleep(60)
            commit_counts.append(len(cluster.acknowledged_wal))
        if is_supervisor_running:
            full.kill()
        full.start()

    run_in_virtual_time(cluster.run(restart_member))
    with check_promise():
        assert commit_counts[1] > commit_counts[0]


@parametrize_trigger(
    "size_bytes", "HAProxy resends only a request that fits its buffer", 1, 3 << 19
)
def test_request_through_haproxy_survives_a_gateway_stop(
    start_cluster, start_process, allocate_port, tmp_path, size_bytes
):
    cluster, port = start_cluster("--engines", 1, "--gateways", 2), allocate_port()
    addresses = [item["address"] for item in cluster.read_processes("gateway")]
    # Without its health check, HAProxy stays in the interval before it notices the stop.
    replacements = {" ssl crt /etc/plas/site.pem": "", "gateway-1 check\n": "gateway-1\n"}
    (path := tmp_path / "haproxy.cfg").write_text(
        build_configuration(addresses, port, replacements)
    )
    start_process(HAPROXY, "-db", "-f", path)
    wait_until(lambda: is_listening(port))
    image = {"type": "image_url", "image_url": {"url": "data:image/png;base64," + "A" * size_bytes}}
    body = {"messages": [{"role": "user", "content": [image]}], "max_tokens": 1}

    def send_request():
        with suppress(httpx.TransportError):
            url = f"http://127.0.0.1:{port}/v1/chat/completions"
            return httpx.post(url, json=body, timeout=TIMEOUT_S, trust_env=False).status_code

    assert {send_request() for _ in range(4)} == {200}
    with suspend_restarts(cluster):
        signal_process(cluster, "gateway", signal.SIGTERM, 1)
        wait_until(lambda: not is_listening(int(addresses[1].rpartition(":")[2])))
        statuses = {send_request() for _ in range(4)}
    with check_promise():
        assert statuses == {200}


@mark_open_bug("`read_state` checks no schema version")
def test_commands_refuse_a_store_that_a_later_release_has_finalized(tmp_path):
    """`plas init`, `plas recover` and `plas migrate` read only the state of a healthy store."""

    async def read_later_state():
        async with connect_store(postgres) as store:
            await open_and_acquire(store)
        postgres.execute(f"UPDATE plas_cell_0.layout SET schema_version = {SCHEMA_VERSION + 1}")
        async with connect_store(postgres) as store:
            with suppress(StorePermanentError):
                return await store.read_state()

    with PostgresServer(tmp_path) as postgres:
        state = asyncio.run(read_later_state())
    with check_promise():
        assert state is None


@parametrize_trigger(
    "has_takeover", "the new owner takes the paused gateway for one that has exited"
)
def test_call_without_an_id_survives_a_pause_of_its_gateway(start_fleet, has_takeover):
    fleet = start_fleet()
    ports = fleet.list_gateway_ports()
    fleet.list_gateway_ports = lambda: ports[:1]
    task = start_request(fleet, Conversation("reply", "a").build_request(tokens=12_000))
    fleet.simulation.run_for(2)
    fleet.list_processes("gateway")[0].pause(75)
    if has_takeover:
        fleet.stop(0, ["scheduler"])
        fleet.start()
    fleet.simulation.run_until(task.done, 300, "no reply")
    with check_promise():
        assert task.result().status == 200, task.result().body
