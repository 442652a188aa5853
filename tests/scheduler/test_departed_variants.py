"""The shard and the balancer notice the loss of an adapter's server at different times."""

import pytest

from plas.protocol.balancing import ModelSummary
from plas.protocol.engines import Dispatch, EngineFailed


@pytest.mark.parametrize("is_summary_first", [False, True])
def test_call_waits_for_the_server_whichever_notices_first(build_harness, is_summary_first):
    harness = build_harness()
    host = harness.add_host(variants=("sql",))
    engines = harness.shard.pools.first.engines
    engines.set_fleet(ModelSummary(engine_count=8, variants={"sql": 32_000}), harness.now)
    steps = [
        lambda: engines.set_fleet(ModelSummary(engine_count=4), harness.now),
        lambda: host.report(EngineFailed(0)),
    ]
    for run_step in steps if is_summary_first else reversed(steps):
        run_step()
        harness.advance(1.5, harness.host, host)
    harness.submit("c0", model_name="sql")
    for _ in range(10):
        engines.set_fleet(ModelSummary(engine_count=4), harness.now)
        harness.advance(1, harness.host, host)
    assert not harness.host.take_commands(Dispatch)
    assert harness.get_call("c0").status == "waiting"
