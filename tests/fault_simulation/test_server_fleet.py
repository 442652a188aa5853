"""Whole fleets of servers under faults, with gateways that supply the prompts."""

import pytest

from plas.engine.adapter.conversation import AssembledPrompt
from plas.engine.host.prompt_cache import PromptCache
from tests.fault_simulation.fleet.servers import ServerFleetScenario


def test_promises_hold_on_servers_under_seeded_faults():
    supply_count = 0
    for seed in range(4):
        print(f"seed {seed}")
        supply_count += ServerFleetScenario(seed).run()["supplied_prompt"]
    assert supply_count > 0


def omit_the_history(monkeypatch):
    monkeypatch.setattr(PromptCache, "find_base", lambda *_: AssembledPrompt(is_vllm=True))


def test_server_simulation_catches_a_partial_prompt(monkeypatch):
    omit_the_history(monkeypatch)
    with pytest.raises(AssertionError, match="text: "):
        for seed in range(20):
            ServerFleetScenario(seed).run()
