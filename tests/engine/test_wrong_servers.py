"""A server that has another model or rejects every request decides no call's result."""

import pytest

from tests.engine.helpers import build_request, get_chunk_text, stream_chat, wait_until
from tests.engine.mock_server import build_text
from tests.engine.server_fleet import Fleet


@pytest.fixture
def fleet(start_cluster):
    with Fleet(start_cluster) as fleet:
        yield fleet


@pytest.mark.parametrize("owner", ["llamacpp", None])
def test_answer_of_another_model_is_not_committed(fleet, owner):
    (server,) = fleet.create_servers(1)
    server.model["owned_by"], server.response_model = owner, "alias"
    fleet.start()
    assert fleet.client.run_call("before", "c0", build_request("count", 4)).status == "completed"
    server.token_limit, server.letter = 0, "v"
    fleet.submit_calls(1)
    wait_until(lambda: any("task 0" in str(body) for body in server.requests))
    server.response_model, server.model["id"], server.token_limit = "other", "other", None
    fleet.wait_for_engines(0)
    server.response_model, server.letter, server.model["id"] = "alias", "w", "mock"
    assert fleet.wait_for_calls(1)[0].text == build_text(0, 4)


def test_model_list_is_checked_while_tokens_arrive(fleet):
    (server,) = fleet.create_servers(1)
    fleet.start()
    server.token_interval_s = 0.01
    body = {"messages": [{"role": "user", "content": "count"}], "max_tokens": 50_000}
    chunks = stream_chat(fleet.cluster.url, body)
    next(filter(get_chunk_text, chunks))
    server.model["id"] = "other"
    fleet.wait_for_engines(0)
    chunks.close()


def test_unknown_server_that_rejects_all_requests_leaves_until_it_recovers(fleet):
    faulty, _ = fleet.create_servers(2)
    faulty.completion_status = 400
    fleet.start()
    fleet.submit_calls_reaching(faulty, 20, max_tokens=4)
    fleet.wait_for_calls(20)
    wait_until(lambda: "not enrolled: it rejects a plain test request" in fleet.read_engine_log())
    faulty.completion_status = 200
    fleet.wait_for_engines(2)


def test_only_server_passes_its_rejections_to_the_clients(fleet):
    (server,) = fleet.create_servers(1)
    server.completion_status = 400
    fleet.start()
    call = fleet.client.run_call("p", "c0", build_request("count", 4))
    assert (call.status, "mock count" in str(call.error)) == ("failed", True)
