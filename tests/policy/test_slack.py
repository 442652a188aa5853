"""The weights of an engine's bound calls."""

import math
import random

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


@pytest.mark.parametrize("seed", range(20))
def test_bound_does_not_change_which_steps_are_tolerated(seed):
    generator, slack, reference, now = random.Random(seed), EngineSlack(), EngineSlack(), 0.0
    reference._bound, reference._set_bound = (-math.inf, 0.0, 0.0, 0.0), lambda _calls: None
    results = []
    for _ in range(200):
        now += generator.random()
        call, step_s = generator.randrange(5), generator.uniform(0.01, 0.1)
        fields = 3.0, now + generator.uniform(0, 5), generator.random(), generator.uniform(0, 0.03)
        is_added = generator.random() < 0.5
        for item in (slack, reference):
            item.advance(step_s, now)
            item.add_call(call, *fields) if is_added else item.remove_call(call)
        steps = 50, generator.uniform(0, 5), generator.choice([0.0, 0.5])
        results.append(slack.tolerates_steps(*steps))
        assert results[-1] == reference.tolerates_steps(*steps)
    assert set(results) == {True, False}
