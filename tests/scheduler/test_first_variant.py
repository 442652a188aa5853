"""A model's first adapter, which no shard knows until a server's listing arrives."""

import pytest

from plas.protocol.balancing import BalancerReply, ModelSummary
from plas.scheduler.pools.variants import LISTING_DELAY_S


@pytest.mark.parametrize("is_in_other_shard", [False, True])
def test_base_model_does_not_answer_for_the_first_adapter(build_harness, is_in_other_shard):
    harness = build_harness()
    harness.advance(LISTING_DELAY_S, harness.host)
    if is_in_other_shard:
        summary = ModelSummary(2, can_add_variants=True)
        reply = BalancerReply({harness.host.spec.model: summary}, [])
        harness.shard.sharing.apply_reply(reply, 0, harness.now)
    else:
        harness.add_host(can_add_variants=True)
    harness.advance(0.25, *harness.hosts.values())
    harness.submit("c0", model_name="sql")
    harness.advance(2, *harness.hosts.values())
    assert not harness.complete_all()
    harness.add_host(variants=("sql",))
    harness.advance(LISTING_DELAY_S, *harness.hosts.values())
    harness.complete_all()
    assert harness.get_call("c0").model == "sql"


@pytest.mark.parametrize(("host_count", "can_add_variants"), [(1, True), (2, False)])
def test_new_name_waits_only_if_another_server_can_have_it(
    build_harness, host_count, can_add_variants
):
    harness = build_harness(spec_fields={"can_add_variants": can_add_variants})
    for _ in range(host_count - 1):
        harness.add_host()
    harness.advance(2 * LISTING_DELAY_S, *harness.hosts.values())
    harness.submit("c0", model_name="any")
    assert harness.complete_all()
