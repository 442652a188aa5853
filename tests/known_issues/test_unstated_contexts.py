"""Servers of one model that state no context length, and differ in it."""

import pytest

from plas.protocol.balancing import ModelSummary
from tests.scheduler.shard_harness import Harness
from tests.scheduler.test_engine_absence import OVERFLOW


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a shard borrows no further server of that kind"
)
def test_prompt_that_overflows_waits_for_the_server_of_another_shard():
    harness = Harness(spec_fields={"is_server": True})
    summary = ModelSummary(engine_count=2, context_tokens=262_144, has_servers=True)
    harness.shard.pools.first.engines.set_fleet(summary, harness.now)
    harness.submit("c0", token_count=20_000)
    harness.host.complete_next(**OVERFLOW)
    status = harness.get_call("c0").status
    harness.database.close()
    assert status == "waiting"
