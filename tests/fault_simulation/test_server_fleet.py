"""Whole fleets of servers under faults, with gateways that supply the prompts."""

import pytest

from plas.engine.adapter.prompt_loader import PromptLoader
from plas.protocol.calls import Prompt
from tests.fault_simulation.fleet.servers import ServerFleetScenario
from tests.fault_simulation.fleet.shared_store import SharedStoreScenario


def test_promises_hold_on_servers_under_seeded_faults():
    supply_count = 0
    for seed in range(4):
        print(f"seed {seed}")
        supply_count += ServerFleetScenario(seed).run()["supplied_prompt"]
    assert supply_count > 0


def test_promises_hold_with_a_shared_store_three_models_and_borrowed_engines():
    counts = SharedStoreScenario(0).run()
    assert all(counts[name] for name in ("placement_by_deadline", "batch_attempt", "order"))


def omit_the_history(monkeypatch):
    """A repeated attempt keeps its base: without new parts, the server would just answer 400."""
    receive_page = PromptLoader._receive_last_page

    async def receive_only_new_parts(loader):
        page = await receive_page(loader)
        return Prompt(0, page.parts) if page.parts else page

    monkeypatch.setattr(PromptLoader, "_receive_last_page", receive_only_new_parts)


def test_server_simulation_catches_a_partial_prompt(monkeypatch):
    omit_the_history(monkeypatch)
    with pytest.raises(AssertionError, match="text: "):
        for seed in range(20):
            ServerFleetScenario(seed).run()
