"""Codex's tool loop, on a mock server whose tool calls a test scripts."""

import json
import threading
from functools import partial

import httpx
import pytest

from tests.gateway.model_server import build_tool_deltas, run_model_server
from tests.operations.agents import write_codex_config
from tests.operations.helpers import write_settings


@pytest.fixture
def server():
    with run_model_server() as server:
        yield server


@pytest.fixture
def cluster(server, start_cluster, tmp_path):
    settings_path = write_settings(tmp_path, "[limits]\ncontext_tokens = 13000\n")
    return start_cluster("--server-url", server.url, "--config", settings_path)


@pytest.fixture
def run_codex(cluster, run_agent, tmp_path):
    write_codex_config(tmp_path, cluster.url)
    # Codex's own sandbox needs user namespaces, which a container can lack.
    options = ("--skip-git-repo-check", "--sandbox=danger-full-access")
    return partial(run_agent, "codex", "exec", *options, PLAS_API_KEY="unused")


def build_tool_calls(name, call_count=1, **arguments):
    tools = (build_tool_deltas(name, json.dumps(arguments), index=i) for i in range(call_count))
    return [delta for deltas in tools for delta in deltas]


def test_plain_and_namespaced_tools_are_offered_and_run(server, run_codex):
    server.scripts = [
        build_tool_calls("exec_command", cmd="echo product=$((6 * 7))"),
        build_tool_calls("goals__get_goal"),
        [{"content": "Done."}],
    ]
    assert run_codex("Multiply.").strip() == "Done."
    request = server.requests[-1]
    assert "goals__get_goal" in [tool["function"]["name"] for tool in request["tools"]]
    _, command_result, goal_call, goal_result = request["messages"][-4:]
    assert "product=42" in command_result["content"]
    assert goal_call["tool_calls"][0]["function"]["name"] == "goals__get_goal"
    assert json.loads(goal_result["content"])["goal"] is None


def test_compaction_that_overflows_the_context_is_repeated_with_less(server, run_codex):
    server.has_tokenizer = False  # The outputs overflow by their bytes, not by the mock's words.
    server.scripts = [
        build_tool_calls("exec_command", 4, cmd="seq 8000"),
        [{"content": "Summary of the count."}],
        [{"content": "Done."}],
    ]
    assert run_codex("--config=model_auto_compact_token_limit=12000", "Count.").strip() == "Done."
    first, compaction, last = (request["messages"] for request in server.requests)
    assert compaction[: len(first)] != first
    assert "Summary of the count." in json.dumps(last)


def test_long_answer_is_complete(server, run_codex):
    server.scripts = [[{"content": "word "}] * 6000]
    assert run_codex("Write.").split() == ["word"] * 6000


def test_error_for_the_default_web_search_names_the_setting(run_codex):
    events = run_codex("--json", '--config=web_search="cached"', "Write.", exit_code=1)
    assert "gateway.omit_web_search" in events


def test_reasoning_returns_to_the_server_and_a_custom_tool_runs(server, run_codex, tmp_path):
    patch = "*** Begin Patch\n*** Add File: new.txt\n+hello\n*** End Patch\n"
    server.scripts = [[{"reasoning": "A patch."}, *build_tool_calls("apply_patch", input=patch)]]
    # Codex offers its custom tool only to the models that it knows.
    assert run_codex("--model=gpt-5.5", "Add a file.").strip() == "Done."
    assert (tmp_path / "home" / "new.txt").read_text() == "hello\n"
    assert server.requests[-1]["messages"][-2]["reasoning"] == "A patch."


def test_subagent_belongs_to_the_program_of_its_parent(server, cluster, run_codex):
    def record_program_count():
        counters = httpx.get(f"{cluster.url}/v1/cluster").json()["counters"]
        program_counts.append(counters["programs_admitted"])

    program_counts = []
    wait_for_other_agent = "echo >> arrivals; until [ $(wc -l < arrivals) = 2 ]; do sleep 0.1; done"
    server.scripts = [
        build_tool_calls("multi_agent_v1__spawn_agent", message="Subtask."),
        *[build_tool_calls("exec_command", cmd=wait_for_other_agent)] * 2,
        # The parent's reply ends the program, so a call after it starts a successor.
        *[[threading.Barrier(2, record_program_count), {"content": "Done."}]] * 2,
    ]
    run_codex("Delegate.")
    assert "Subtask." in [request["messages"][-1]["content"] for request in server.requests]
    assert program_counts == [1]


def test_tools_of_an_input_item_are_offered_and_run(server, run_codex):
    code = "text(await tools.exec_command({cmd: 'echo product=$((6 * 7))'}))"
    server.scripts = [build_tool_calls("functions__exec", input=code)]
    assert run_codex("--model=gpt-6-sol", "Multiply.").strip() == "Done."
    call, result = server.requests[-1]["messages"][-2:]
    assert call["tool_calls"][0]["function"]["name"] == "functions__exec"
    assert "product=42" in result["content"]


def test_tool_search_loads_a_deferred_tool(server, run_codex):
    server.scripts = [
        build_tool_calls("tool_search", query="get_goal"),
        build_tool_calls("goals__get_goal"),
    ]
    assert run_codex("--model=gpt-5.5", "Read the goal.").strip() == "Done."
    first, _, last = server.requests
    assert "goals__get_goal" not in json.dumps(first["tools"])
    assert "goals__get_goal" in [tool["function"]["name"] for tool in last["tools"]]
    assert json.loads(last["messages"][-1]["content"])["goal"] is None


def test_subagent_gets_its_task_under_a_vendor_model_name(server, run_codex):
    spawn = build_tool_calls("collaboration__spawn_agent", task_name="part", message="Subtask.")
    server.scripts = [spawn, *[[threading.Barrier(2), {"content": "Done."}]] * 2]
    run_codex("--model=gpt-6-sol", "Delegate.")
    assert any("Subtask." in request["messages"][-1]["content"] for request in server.requests)
