"""Urgent changes shorten commit intervals without raising the commit rate."""

import asyncio
import random
from itertools import pairwise

import pytest

from plas.scheduler.server.commit_timer import MAX_BORROWED_INTERVALS, CommitTimer
from tests.fault_simulation.fleet.environment import patch_environment
from tests.fault_simulation.fleet.event_loop import Process, Simulation

INTERVAL_S, DURATION_S = 0.012, 12.0


def list_commit_times(urgent_times):
    simulation, commit_times = Simulation(0), []

    async def run_commits():
        timer, loop = CommitTimer(), asyncio.get_running_loop()
        for urgent_at in urgent_times:
            loop.call_later(urgent_at, timer.end_interval)
        while True:
            commit_times.append(simulation.now)
            await timer.wait_for_interval(loop.time(), INTERVAL_S)

    with patch_environment(simulation):
        Process(simulation, "scheduler").start(run_commits())
        simulation.run_for(DURATION_S)
        simulation.close()
    return commit_times


def test_urgent_change_starts_a_commit_and_delays_only_the_next():
    commit_times = list_commit_times([0.015])
    assert commit_times[:5] == pytest.approx([0, 0.012, 0.015, 0.036, 0.048])


@pytest.mark.parametrize("urgent_count", [0, 100, 1000, 20_000])
def test_commit_rate_and_longest_interval_are_bounded(urgent_count):
    rng = random.Random(urgent_count)
    commit_times = list_commit_times([rng.uniform(0, DURATION_S) for _ in range(urgent_count)])
    assert -1 <= len(commit_times) - DURATION_S / INTERVAL_S <= MAX_BORROWED_INTERVALS + 1
    assert max(b - a for a, b in pairwise(commit_times)) < 2.001 * INTERVAL_S
