"""Whole fleets of servers under faults, with gateways that supply the prompts."""

import pytest

from plas.scheduler.core.volatile_prompts import VolatilePrompts
from tests.fault_simulation.fleet.servers import ServerFleetScenario


def test_promises_hold_on_servers_under_seeded_faults():
    supply_count = 0
    for seed in range(4):
        print(f"seed {seed}")
        supply_count += ServerFleetScenario(seed).run()["supplied_prompt"]
    assert supply_count > 0


def omit_the_history(monkeypatch):
    find_parts = VolatilePrompts.find_parts
    monkeypatch.setattr(
        VolatilePrompts,
        "find_parts",
        lambda *arguments: (find_parts(*arguments) or [])[-1:] or None,
    )


def test_server_simulation_catches_a_partial_prompt(monkeypatch):
    omit_the_history(monkeypatch)
    with pytest.raises(AssertionError, match="text: "):
        for seed in range(20):
            ServerFleetScenario(seed).run()
