"""The SDK against a real cluster."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from plas.client import ApiError, CallRequest, Client, PlasError, Simulation
from plas.deploy.local import LocalCluster

PROCESS_ARGUMENTS = ("--gateways", 2, "--schedulers", 1, "--engine-hosts", 1)


def build_request(output_tokens: int = 5, **options) -> CallRequest:
    messages = [{"role": "user", "content": "abcd" * 100}]
    return CallRequest(messages, simulation=Simulation(output_tokens), **options)


@pytest.fixture(scope="module")
def client(tmp_path_factory):
    data_dir = tmp_path_factory.mktemp("cluster")
    with LocalCluster(data_dir, "--engines", 2) as cluster, Client(cluster.url) as client:
        yield client


def test_a_follow_up_extends_its_parent_and_a_resubmission_returns_the_same_result(client):
    first = client.run_call("chain", "c0", build_request())
    second = client.run_call("chain", "c1", build_request(parent="c0"))
    assert (first.sequence, second.sequence) == (1, 2)
    assert second.usage.prompt_tokens == 205
    assert second.usage.cached_tokens >= 100
    assert client.run_call("chain", "c0", build_request()) == first
    assert client.get_results("chain", after=1) == [second]
    assert client.finish_program("chain").status == "finished"


def test_cancelling_a_call_cancels_its_dependents(client):
    assert not client.submit_call("cancel", "c0", build_request(4000)).is_final
    client.submit_call("cancel", "c1", build_request(parent="c0"))
    assert client.cancel_call("cancel", "c0").status == "cancelled"
    assert client.wait_for_call("cancel", "c1").status == "cancelled"


@pytest.mark.parametrize("identifier", ["a/b", "a b?c=d#e", "%2F", "..", "программа"])
def test_ids_are_not_interpreted_as_url_syntax(client, identifier):
    call = client.run_call(identifier, identifier, build_request())
    assert (call.program_id, call.call_id, call.status) == (identifier, identifier, "completed")


def test_a_reused_call_id_is_refused(client):
    client.run_call("reuse", "c0", build_request())
    with pytest.raises(ApiError) as raised:
        client.run_call("reuse", "c0", build_request(6))
    assert (raised.value.status, raised.value.code) == (422, "call_id_reused")


def test_a_program_can_be_deleted_twice(client):
    client.run_call("deleted", "c0", build_request())
    client.delete_program("deleted")
    client.delete_program("deleted")
    with pytest.raises(ApiError, match="410"):
        client.get_program("deleted")


def test_a_closed_client_raises():
    with Client("http://127.0.0.1:1") as client:
        pass
    with pytest.raises(PlasError, match="closed"):
        client.get_cluster()


@pytest.mark.parametrize("fault_signal", [signal.SIGKILL, signal.SIGSTOP])
def test_calls_survive_the_loss_of_their_gateway_and_run_once(start_cluster, fault_signal):
    cluster = start_cluster("--engines", 2, *PROCESS_ARGUMENTS)
    gateways = cluster.read_processes("gateway")
    urls = [f"http://{gateway['address']}" for gateway in gateways]
    with Client(urls) as client, ThreadPoolExecutor(8) as threads:
        for index in range(8):
            client.submit_call("p", f"c{index}", build_request(200))
        futures = [
            threads.submit(client.run_call, "p", f"c{index}", build_request(200))
            for index in range(8)
        ]
        os.kill(gateways[0]["pid"], fault_signal)
        calls = [future.result() for future in futures]
        assert client.get_program("p").attained_service.decode_tokens == 8 * 200
    if fault_signal == signal.SIGSTOP:
        os.kill(gateways[0]["pid"], signal.SIGCONT)
    assert {(call.status, call.attempt_count) for call in calls} == {("completed", 1)}
