"""The promises hold for both classes while stores, engines and the policy's owner change."""

import pytest

from plas.engine.adapter.attempt import Attempt
from tests.policy.mixed_traffic import MixedTraffic

SEEDS = [1, 4, 10, 27, 33]


@pytest.mark.parametrize("seed", SEEDS)
def test_calls_are_charged_and_end_within_the_bound(tmp_path, seed):
    counts = MixedTraffic(seed, tmp_path).check_promises()
    assert all(counts[name] for name in ("store", "no_store", "completed", "promoted"))


def test_simulation_catches_uncharged_recomputes(tmp_path, monkeypatch):
    monkeypatch.setattr(Attempt, "_bound_recomputes_us", lambda *_: 0)
    with pytest.raises(AssertionError, match="P3"):
        for seed in SEEDS:
            MixedTraffic(seed, tmp_path).check_promises()
