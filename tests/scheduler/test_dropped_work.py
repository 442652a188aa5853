"""Admitted work is only delayed, and neither refused nor ended."""

import pytest

from plas.protocol import calls
from plas.protocol.engines import EngineFailed
from plas.protocol.models import ModelEntry, ModelTable
from plas.protocol.settings import Limits
from plas.scheduler.pools.registry import RETIRED_ENGINE_TIMEOUT_S
from plas.scheduler.state.abandoned import RETRY_WINDOW_S
from tests.scheduler.test_volatile_prompts import submit


def mark_open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@mark_open_bug("the progress bound needs a limit on the programs with an open call")
def test_next_call_of_an_admitted_program_is_queued_at_the_active_limit(build_harness):
    harness = build_harness(Limits(active_programs_per_engine=2))
    for harness.program_id in "abc":
        harness.submit("c0")
        harness.host.complete_next()
    replies = [harness.submit("c1")[0] for harness.program_id in "abc"]
    assert [type(reply) for reply in replies] == [calls.CallState] * 3


def test_call_survives_an_absence_of_its_gateway_beyond_the_retry_window(build_harness):
    harness = build_harness(spec_fields={"is_server": True})
    submit(harness, "c0")
    harness.restart()
    harness.send(calls.GetCall, "c0", calls.Wait.FINAL)
    harness.send(calls.GetPrompt, "c0")
    harness.advance(RETRY_WINDOW_S + 2, harness.host)
    assert harness.get_call("c0").status != "cancelled"


def test_running_call_survives_the_retirement_of_its_model(harness):
    harness.submit("c0")
    table = ModelTable(1, (ModelEntry(harness.host.spec.model, is_retired=True),))
    harness.shard.apply_model_table(table, harness.now)
    assert harness.get_call("c0").status != "cancelled"


@pytest.mark.parametrize("has_engine", [False, True])
def test_calls_of_a_retired_model_end_only_without_an_engine(harness, has_engine):
    table = ModelTable(1, (ModelEntry(harness.host.spec.model, is_retired=True),))
    harness.submit("c0")
    harness.submit("c1", depends_on=("c0",))
    harness.shard.apply_model_table(table, harness.now)
    harness.restart()
    harness.shard.apply_model_table(table, harness.now)
    if not has_engine:
        harness.host.report(EngineFailed(0))
    harness.advance(RETIRED_ENGINE_TIMEOUT_S - 1, harness.host)
    assert harness.get_call("c1").status == "waiting"
    harness.advance(2, harness.host)
    for call_id in ("c0", "c1"):
        if has_engine:
            harness.host.complete_next()
        assert harness.get_call(call_id).status == ("completed" if has_engine else "cancelled")
