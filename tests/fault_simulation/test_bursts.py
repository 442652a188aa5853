"""No event of a node exceeds its ceiling in a burst, under any faults."""

import math

import pytest

from plas.engine.adapter.engine import ServerEngine
from plas.runtime.budget import CpuBudget
from tests.fault_simulation.fleet.bursts import BurstScenario, ServerBurstScenario

SEEDS = [0, 2]
SLOW_DISPATCH_CALL_COUNT = 280
"""With these further function calls per dispatch, a host needs its connection's limits."""


@pytest.mark.parametrize("seed", SEEDS)
def test_each_event_stays_below_the_ceiling_in_a_burst_under_faults(seed):
    assert BurstScenario(seed).run()["backup"] > 0


def test_fleet_simulation_catches_an_event_without_a_budget(monkeypatch):
    monkeypatch.setattr(CpuBudget, "is_spent", lambda _: False)
    monkeypatch.setattr("plas.scheduler.server.driver.MAX_REQUESTS_PER_COMMIT", 1 << 30)
    monkeypatch.setattr("plas.scheduler.core.loader.MAX_REQUESTS_PER_EVENT", 1 << 30)
    with pytest.raises(AssertionError, match="work: an event of scheduler"):
        for seed in range(0, 20, 2):
            BurstScenario(seed).run()


@pytest.mark.parametrize("seed", [*SEEDS, 4])
def test_each_event_of_a_host_stays_below_the_ceiling_in_a_burst_under_faults(seed):
    assert ServerBurstScenario(seed).run()["backup"] > 0


@pytest.fixture
def slow_dispatches(monkeypatch):
    add_attempt = ServerEngine._add_attempt

    def add_attempt_slowly(*arguments):
        sum(1 for _ in range(SLOW_DISPATCH_CALL_COUNT))
        add_attempt(*arguments)

    monkeypatch.setattr(ServerEngine, "_add_attempt", add_attempt_slowly)


@pytest.mark.usefixtures("slow_dispatches")
@pytest.mark.parametrize("seed", SEEDS)
def test_host_divides_a_backlog_of_slow_dispatches_among_events(seed):
    ServerBurstScenario(seed).run()


@pytest.mark.usefixtures("slow_dispatches")
@pytest.mark.parametrize("seed", SEEDS)
def test_fleet_simulation_catches_a_host_that_handles_its_backlog_in_one_event(monkeypatch, seed):
    monkeypatch.setattr("plas.protocol.rpc.MAX_RECEIVE_S", math.inf)
    monkeypatch.setattr("plas.protocol.outbox.TARGET_FRAME_BYTES", 1 << 30)
    with pytest.raises(AssertionError, match="work: an event of engine"):
        ServerBurstScenario(seed).run()
