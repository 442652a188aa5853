"""Open bugs in which a call fails although a server can run it."""

from contextlib import suppress
from uuid import uuid4

import pytest
from msgspec.structs import replace

from plas.protocol.engines import Dispatch
from plas.protocol.models import ModelEntry, ModelTable
from plas.scheduler.pools.variants import RESTART_TIMEOUT_S
from plas.scheduler.state.retries import OUTAGE_CALL_COUNT
from tests.engine.helpers import build_request, wait_until
from tests.engine.server_fleet import Fleet
from tests.fault_simulation.fleet.agents import TOOLS
from tests.known_issues.marks import check_promise, mark_open_bug, parametrize_trigger
from tests.operations.helpers import submit_call
from tests.scheduler.test_retry_limits import run_with_errors


@pytest.fixture
def fleet(start_cluster):
    with Fleet(start_cluster) as fleet:
        yield fleet


def wait_for_bug(condition):
    """Return when `condition` holds, or after the timeout of `wait_until`."""
    with suppress(AssertionError):
        wait_until(condition)


@mark_open_bug("a server that rejects tools only causes a warning")
def test_calls_with_tools_avoid_a_server_without_a_tool_parser(fleet):
    working, parserless = fleet.create_servers(2)
    working.model["owned_by"] = parserless.model["owned_by"] = "vllm"
    parserless.is_valid = lambda body: "tools" not in body
    fleet.start("--server-concurrency=1")
    assert "rejects requests with tools" in fleet.read_engine_log()
    working.token_limit = 0  # The second call finds no slot there.
    for program_id in "ab":
        fleet.client.submit_call(program_id, "c0", build_request("task", 4, tools=TOOLS))
    wait_for_bug(
        lambda: any(body["messages"][-1]["content"] == "task" for body in parserless.requests)
    )
    working.token_limit = None
    statuses = {fleet.client.wait_for_call(program_id, "c0").status for program_id in "ab"}
    with check_promise():
        assert statuses == {"completed"}


@parametrize_trigger("has_moved", "the first model remembers the name for ever")
def test_adapter_runs_on_the_model_that_lists_it(build_harness, has_moved):
    harness = build_harness(spec_fields={"model": "small", "variants": ("sql",) * has_moved})
    models = tuple(ModelEntry(name, accepts_any_name=False) for name in ("small", "large"))
    harness.shard.apply_model_table(ModelTable(version=1, models=models), harness.now)
    harness.advance(5, harness.host)
    harness.host.spec = replace(harness.host.spec, variants=())
    harness.host.attach()
    large_host = harness.add_host(model="large", variants=("sql",))
    harness.advance(RESTART_TIMEOUT_S + 5, *harness.hosts.values())
    harness.submit("c0", model_name="sql")
    with check_promise():
        assert large_host.take_commands(Dispatch)


@mark_open_bug("an eviction from `/v1/models` counts as an unload")
def test_adapter_that_sglang_has_evicted_is_requested_again(fleet):
    [server] = fleet.create_servers(1)
    server.model["owned_by"], server.adapters = "sglang", [{"id": "sql", "parent": "mock"}]
    fleet.start()
    statuses = []

    def is_rejected():
        response = submit_call(fleet.cluster.url, uuid4().hex, model="sql", simulation=None)
        statuses.append(response.status_code)
        return response.status_code == 404

    wait_until(lambda: not is_rejected())
    statuses.clear()
    server.adapters = []  # It still answers for the adapter, as SGLang does.
    wait_for_bug(is_rejected)
    with check_promise():
        assert 404 not in statuses


@mark_open_bug("the test request names the first model, for which the router unloads the other")
def test_llama_cpp_router_gets_no_request_for_another_model_during_a_call(fleet):
    [server] = fleet.create_servers(1)
    server.model["owned_by"], server.adapters = "llamacpp", [{"id": "second"}]
    server.documents["/props"] = '{"role": "router", "max_instances": 1, "models_autoload": true}'
    models = []

    def record_model(body):
        if models or body["model"] == "second":
            models.append(body["model"])
        return True

    server.is_valid = record_model
    fleet.start()
    fleet.client.submit_call("p", "c0", build_request("task", 50_000, model="second"))
    wait_until(lambda: models)
    wait_for_bug(lambda: "mock" in models)
    with check_promise():
        assert set(models) == {"second"}


@mark_open_bug("a call's 16th error is final, even if all other calls fail too")
def test_calls_survive_ten_minutes_of_errors_that_spare_the_canary(harness):
    program_ids = [f"p{index}" for index in range(OUTAGE_CALL_COUNT)]
    for harness.program_id in program_ids:
        harness.submit("c0")
    run_with_errors(harness, 700, lambda _, elapsed_s: elapsed_s < 600)
    statuses = {harness.get_call("c0").status for harness.program_id in program_ids}
    with check_promise():
        assert statuses == {"completed"}
