"""Where the policy places calls when some of its engines are borrowed."""

import pytest

from plas.protocol.cost_model import HOST_TIER_PRESETS
from plas.protocol.engines import EngineShare
from tests.policy.policy_harness import PlasFleet


@pytest.mark.parametrize("host_tier", [None, HOST_TIER_PRESETS["tiered-cache"]])
def test_borrowed_engine_gets_calls_only_once_the_primary_one_is_loaded(host_tier):
    fleet = PlasFleet(0)
    borrowed, _ = (fleet.add_engine(index, 1_200_000, host_tier=host_tier) for index in range(2))
    borrowed.share = EngineShare(0, 0.5, 2, is_borrowed=True)
    fleet.policy.update_share(borrowed, 0.0)
    calls = [fleet.submit_call(f"p{index}", 100) for index in range(100)]
    indexes = list(map(fleet.get_engine_index, calls))
    assert indexes[:5] == [1] * 5
    assert 0 in indexes
