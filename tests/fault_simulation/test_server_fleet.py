"""Whole fleets of servers under faults, with gateways that supply the prompts."""

import pytest

from plas.engine.adapter.conversation import AssembledPrompt
from plas.engine.adapter.enrolment import Enrolment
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
    receive_parts = Enrolment._receive_parts

    async def receive_only_new_parts(enrolment, dispatch):
        base, parts = await receive_parts(enrolment, dispatch)
        return AssembledPrompt(base.is_vllm) if parts else base, parts

    monkeypatch.setattr(Enrolment, "_receive_parts", receive_only_new_parts)


def test_server_simulation_catches_a_partial_prompt(monkeypatch):
    omit_the_history(monkeypatch)
    with pytest.raises(AssertionError, match="text: "):
        for seed in range(20):
            ServerFleetScenario(seed).run()
