"""The promises hold for both classes while stores, engines and the policy's owner change."""

import pytest

from tests.policy.mixed_traffic import MixedTraffic


@pytest.mark.parametrize("seed", [1, 4, 10, 27, 33])
def test_calls_are_charged_and_end_within_the_bound(tmp_path, seed):
    counts = MixedTraffic(seed, tmp_path).check_promises()
    assert all(counts[name] for name in ("store", "no_store", "completed", "promoted"))
