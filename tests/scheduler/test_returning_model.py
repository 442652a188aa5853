"""A retired model is published as served before the engines that its reload starts have joined."""

import pytest

from plas.protocol import calls
from plas.protocol.engines import EngineFailed
from plas.protocol.models import ModelEntry, ModelTable


@pytest.mark.parametrize(("delay_s", "expected"), [(5, calls.CallState), (60, calls.Error)])
def test_new_program_waits_for_the_engines_of_a_model_that_is_served_again(
    harness, delay_s, expected
):
    def publish_model(version, is_retired):
        table = ModelTable(version, (ModelEntry(harness.host.spec.model, is_retired=is_retired),))
        harness.shard.apply_model_table(table, harness.now)

    publish_model(1, is_retired=True)
    harness.host.report(EngineFailed(0))
    harness.advance(60, harness.host)
    publish_model(2, is_retired=False)
    harness.advance(delay_s, harness.host)
    publish_model(2, is_retired=False)
    assert isinstance(harness.submit("c0")[0], expected)
