"""A program stores each model name under which one of its calls was acknowledged."""

import pytest

from plas.protocol import calls
from plas.protocol.models import ModelEntry, ModelTable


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
