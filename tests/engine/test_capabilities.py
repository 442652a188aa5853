"""Calls avoid a server that lacks a tool parser or a chat template, and the status names it."""

from concurrent.futures import ThreadPoolExecutor

import httpx
import pytest

from tests.engine.helpers import TIMEOUT_S, build_request, wait_until
from tests.engine.mock_server import build_text
from tests.engine.server_fleet import Fleet
from tests.fault_simulation.fleet.agents import TOOLS
from tests.operations.helpers import run_plas

CALL_COUNT = 24


@pytest.fixture
def fleet(start_cluster):
    with Fleet(start_cluster) as fleet:
        yield fleet


def post_request(fleet, route="chat/completions", **fields):
    url, body = f"{fleet.cluster.url}/v1/{route}", {"model": "mock", "max_tokens": 2, **fields}
    return httpx.post(url, json=body, timeout=TIMEOUT_S)


def send_chats(fleet, **fields):
    def send_chat(index):
        messages = [{"role": "user", "content": f"task {index}"}]
        return post_request(fleet, messages=messages, **fields).status_code

    with ThreadPoolExecutor(CALL_COUNT) as executor:
        return set(executor.map(send_chat, range(CALL_COUNT)))


def run_status(fleet):
    result = run_plas("status", "--url", fleet.cluster.url)
    return result.returncode, result.stdout + result.stderr


def wait_for_problem(fleet, text):
    wait_until(lambda: (result := run_status(fleet))[0] and text in result[1])


def count_tasks(server):
    return sum("task" in str(body["messages"]) for body in server.requests)


def start_mixed_fleet(fleet, owner, shard_count):
    working, parserless = fleet.create_servers(2)
    working.model["owned_by"] = parserless.model["owned_by"] = owner
    if owner == "sglang":
        parserless.documents["/server_info"] = "{}"
    else:
        parserless.is_valid = lambda body: "tools" not in body
    fleet.start("--server-concurrency=2", f"--shards={shard_count}")
    return parserless


@pytest.mark.parametrize(("owner", "shard_count"), [("vllm", 1), ("vllm", 2), ("sglang", 2)])
def test_calls_with_tools_avoid_a_server_without_a_tool_parser(fleet, owner, shard_count):
    parserless = start_mixed_fleet(fleet, owner, shard_count)
    wait_for_problem(fleet, f"server {parserless.url} re")
    assert send_chats(fleet, tools=TOOLS) == {200}
    assert count_tasks(parserless) == 0
    assert send_chats(fleet) == {200}
    assert count_tasks(parserless) > 0


def test_first_rejection_shows_that_a_generic_server_lacks_a_tool_parser(fleet):
    parserless = start_mixed_fleet(fleet, "other", 1)
    assert send_chats(fleet, tools=TOOLS) == {200}
    wait_for_problem(fleet, f"server {parserless.url} rejects requests with tools")


def test_follow_up_with_the_tools_of_its_parent_avoids_the_server(fleet):
    parserless = start_mixed_fleet(fleet, "sglang", 1)
    fleet.client.submit_call("p", "root", build_request("task", 2, tools=TOOLS))
    for index in range(8):
        fleet.client.submit_call("p", f"c{index}", build_request(f"{index}", 50, parent="root"))
    calls = [fleet.client.wait_for_call("p", f"c{index}") for index in range(8)]
    assert ({call.status for call in calls}, count_tasks(parserless)) == ({"completed"}, 0)


def test_only_server_is_healthy_until_it_has_rejected_tools(fleet):
    [server] = fleet.create_servers(1)
    server.model["owned_by"], server.is_valid = "vllm", lambda body: "tools" not in body
    fleet.start()
    assert send_chats(fleet) == {200}
    wait_until(lambda: run_status(fleet)[0] == 0)
    assert send_chats(fleet, tools=TOOLS) == {422}
    wait_for_problem(fleet, f"server {server.url} rejects requests with tools")


@pytest.mark.parametrize("server_count", [1, 2])
def test_server_without_a_chat_template_gets_only_text_completions(fleet, server_count):
    base, *_ = servers = fleet.create_servers(server_count)
    for server in servers:
        server.model["owned_by"], server.completes_text = "vllm", True
    base.completion_status = 400
    fleet.start("--shards=1")
    response = post_request(fleet, "completions", prompt="Once")
    assert response.json()["choices"][0]["text"] == build_text(0, 2)
    assert send_chats(fleet) == {400 if server_count == 1 else 200}
    wait_for_problem(fleet, f"server {base.url} rejects chat requests")


def test_only_generic_server_gives_its_rejection_without_a_wait(fleet):
    [server] = fleet.create_servers(1)
    server.model["owned_by"], server.is_valid = "other", lambda body: "tools" not in body
    fleet.start("--shards=1")
    assert send_chats(fleet, tools=TOOLS) == {422}


def test_variant_that_rejects_tools_does_not_mark_its_server(fleet):
    servers = fleet.create_servers(2)
    for server in servers:
        server.model["owned_by"] = "other"
    servers[0].adapters = [{"id": "tiny"}]
    servers[0].is_valid = lambda body: body["model"] == "mock" or "tools" not in body
    fleet.start("--server-concurrency=2", "--shards=1")
    messages = [{"role": "user", "content": "first"}]
    assert post_request(fleet, model="tiny", messages=messages, tools=TOOLS).status_code == 422
    assert send_chats(fleet, tools=TOOLS) == {200}
    assert count_tasks(servers[0]) > 0


def test_rejection_of_a_variant_shows_that_a_generic_server_lacks_a_tool_parser(fleet):
    servers = fleet.create_servers(2)
    for server in servers:
        server.model["owned_by"], server.adapters = "other", [{"id": "tiny"}]
    servers[0].is_valid = lambda body: "tools" not in body
    fleet.start("--server-concurrency=2", "--shards=1")
    assert send_chats(fleet, model="tiny", tools=TOOLS) == {200}
    wait_for_problem(fleet, f"server {servers[0].url} rejects requests with tools")


def test_invalid_request_for_a_variant_causes_no_tool_test_of_another_model(fleet):
    """A router would unload the variant for that."""
    [server] = fleet.create_servers(1)
    server.model["owned_by"], server.adapters = "other", [{"id": "tiny"}]
    server.is_valid = lambda body: "task" not in str(body["messages"])
    fleet.start("--shards=1")
    assert send_chats(fleet, model="tiny", tools=TOOLS) == {422}
    assert {body["model"] for body in server.requests if "tools" in body} == {"tiny"}
