"""Where the policy places calls when some of its engines are borrowed."""

from unittest.mock import Mock

import pytest

from plas.protocol.cost_model import HOST_TIER_PRESETS
from plas.protocol.engines import EngineJoined, EngineShare, EngineSpec
from tests.policy.policy_harness import PlasFleet
from tests.scheduler.shard_harness import Harness


@pytest.mark.parametrize("host_tier", [None, HOST_TIER_PRESETS["tiered-cache"]])
def test_borrowed_engine_gets_calls_only_once_the_primary_one_is_loaded(host_tier):
    fleet = PlasFleet(0)
    borrowed, _ = (fleet.add_engine(index, 1_200_000, host_tier=host_tier) for index in range(2))
    borrowed.share = EngineShare(0, 0.5, 2, is_borrowed=True)
    fleet.policy.update_shares([borrowed], 0.0)
    calls = [fleet.submit_call(f"p{index}", 100) for index in range(100)]
    indexes = list(map(fleet.get_engine_index, calls))
    assert indexes[:5] == [1] * 5
    assert 0 in indexes


def test_shares_of_one_frame_are_summed_once():
    harness, indexes = Harness(), range(20)
    harness.host.report(*(EngineJoined(EngineSpec(i, f"e{i}", 1_200_000)) for i in indexes[1:]))
    slots = harness.shard.pools.first.policy._slots
    slots.apply_shares = Mock(wraps=slots.apply_shares)
    harness.host.report(*(EngineShare(index, 0.5, 2) for index in (*indexes, 99)))
    assert slots.apply_shares.call_count == 1
    assert slots.engine_count == 10
