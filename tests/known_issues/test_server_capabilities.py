"""Open bugs in which a call fails although a server can run it."""

import json

from plas.scheduler.state.retries import OUTAGE_CALL_COUNT
from tests.balancing.test_balancer import build_fleet
from tests.engine.test_discovery import run_discovery
from tests.known_issues.marks import check_promise, mark_open_bug
from tests.scheduler.test_retry_limits import run_with_errors


@mark_open_bug("a call's 16th error is final, even if all other calls fail too")
def test_calls_survive_ten_minutes_of_errors_that_spare_the_canary(harness):
    program_ids = [f"p{index}" for index in range(OUTAGE_CALL_COUNT)]
    for harness.program_id in program_ids:
        harness.submit("c0")
    run_with_errors(harness, 700, lambda _, elapsed_s: elapsed_s < 600)
    statuses = {harness.get_call("c0").status for harness.program_id in program_ids}
    with check_promise():
        assert statuses == {"completed"}


@mark_open_bug("a loan for a variant ignores capabilities")
def test_shard_borrows_a_server_with_both_the_adapter_and_a_tool_parser():
    fleet = build_fleet(1, 0)
    fleet.add_engines((0, 0), 1, variants=("sql",), missing_capabilities=("tools",))
    fleet.add_engines((1, 0), 1, variants=("sql",))
    fleet.variant_needs[0, 0] = {"sql": 1}
    fleet.run_for(2)
    with check_promise():
        assert fleet.engines["engine-2"] in fleet.list_engines((0, 0))


@mark_open_bug("no route of SGLang tells an evicted adapter from an unloaded one")
def test_enrolment_finds_an_adapter_that_sglang_has_evicted(server):
    server.model["owned_by"], server.adapters = "sglang", [{"id": "legal", "parent": "mock"}]
    server.documents["/server_info"] = json.dumps({"max_host_loras": 1})
    server.is_valid = lambda body: body["model"] in ("mock", "mock:legal", "mock:sql")
    server.validation_error = 400, "All loaded adapters: dict_keys(['sql', 'legal'])."
    variants = run_discovery(server).variants
    with check_promise():
        assert "sql" in variants
