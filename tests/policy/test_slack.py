"""The weights of an engine's bound calls."""

import pytest

from plas.policy.slack import EngineSlack


def test_sum_of_weights_is_reused_only_briefly_and_follows_starts_and_ends():
    slack, horizon_s = EngineSlack(), 1.0

    def sum_weights(now):
        slack.advance(1.0, now)
        return slack.sum_weights(horizon_s)

    assert sum_weights(0.0) == 0
    slack.add_call("first", 3.0, 1.0, 0.0, 0.0)
    assert sum_weights(0.0) == sum_weights(0.05) == 0.5
    assert sum_weights(0.2) == pytest.approx(1 / 1.8)
    slack.add_prefill(0.15)
    assert sum_weights(0.2) == pytest.approx(1 / 1.65)
    assert slack.sum_weights(2 * horizon_s) == pytest.approx(2 / 2.65)
    slack.remove_call("first")
    assert slack.sum_weights(2 * horizon_s) == 0
