"""A program stores each model name under which one of its calls was acknowledged."""

from itertools import product

import pytest

from plas.protocol import calls
from plas.protocol.models import ModelEntry, ModelTable, NameMatch
from plas.scheduler.core.tombstones import MAX_RESUBMISSION_COUNT


@pytest.mark.parametrize("state", ["running", "idle", "dormant", "finished"])
def test_name_of_a_resubmission_survives_a_takeover(harness, state):
    model = ModelEntry(harness.host.spec.model, aliases=("first", "second"))
    harness.shard.apply_model_table(table := ModelTable(1, (model,)), 0, harness.now)
    harness.submit("c0", route_step=table.build_route("first")[0])
    if state != "running":
        harness.host.complete_next()
    if state == "dormant":
        harness.advance(harness.settings.idle_timeout_s + 1, harness.host)
    if state == "finished":
        harness.send(calls.FinishProgram)
    harness.submit("c0", route_step=table.build_route("second")[0])
    harness.fail_over()
    harness.shard.apply_model_table(table, 0, harness.now)
    for name, expected in (("second", calls.ProgramState), ("unused", calls.Error)):
        assert isinstance(harness.send(calls.GetProgram, required_model_name=name)[0], expected)
    for _ in range(2):  # The second pass reads the tombstone.
        matches = [find_match(harness, "c0", name) for name in ("first", "second", "", "unused")]
        assert matches == [NameMatch.CALL, NameMatch.CALL, NameMatch.PART, NameMatch.UNUSED]
        harness.send(calls.DeleteProgram)


def find_match(harness, call_id, name):
    return harness.send(calls.FindCall, call_id=call_id, model_name=name)[0].match


def test_resubmissions_beyond_the_limit_match_by_the_names_of_their_part(harness):
    model = ModelEntry(harness.host.spec.model, aliases=("first", "second"))
    harness.shard.apply_model_table(table := ModelTable(1, (model,)), 0, harness.now)
    for index in range(MAX_RESUBMISSION_COUNT + 1):
        for name in model.aliases:
            harness.submit(f"c{index}", route_step=table.build_route(name)[0])
    for _ in range(2):
        assert find_match(harness, f"c{MAX_RESUBMISSION_COUNT}", "second") == NameMatch.UNRECORDED
        harness.send(calls.DeleteProgram)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="0.3.0 recorded only a part's names")
def test_call_of_an_earlier_release_does_not_match_another_name_of_its_part(harness):
    model = ModelEntry(harness.host.spec.model, aliases=("first", "second"))
    harness.shard.apply_model_table(table := ModelTable(1, (model,)), 0, harness.now)
    for name in model.aliases:
        harness.submit(name, route_step=table.build_route(name)[0])
    [program] = harness.shard.programs.live.values()
    program.open_calls["first"].record.model_name_hash = b""
    assert find_match(harness, "first", "second") == NameMatch.PART


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="further names are not recorded")
def test_call_does_not_match_another_name_after_many_resubmissions(harness):
    model = ModelEntry(harness.host.spec.model, aliases=("first", "second"))
    harness.shard.apply_model_table(table := ModelTable(1, (model,)), 0, harness.now)
    for index, name in product(range(MAX_RESUBMISSION_COUNT), model.aliases):
        harness.submit(f"c{index}", route_step=table.build_route(name)[0])
    harness.submit("other", route_step=table.build_route("first")[0])
    assert find_match(harness, "other", "second") == NameMatch.PART
