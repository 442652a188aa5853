"""A tenant's `tokens_per_minute` across a resize, in a whole fleet on virtual time."""

import random

import pytest
from msgspec.structs import replace

from plas.admin import resize
from plas.protocol.settings import TenantSettings
from tests.fault_simulation.fleet.history import Request
from tests.fault_simulation.fleet.http_client import HttpClient
from tests.fault_simulation.test_stale_stores import PROGRAM_IDS, start_fleet

__all__ = ["start_fleet"]


def start_program(fleet):
    body = {"messages": [{"role": "user", "content": "a"}], "max_tokens": 1}
    request = Request("PUT", "/v1/programs/new/calls/c0?wait_s=60", {}, body)
    return fleet.run_command(HttpClient(fleet, "t", random.Random(0))._send_request(request)).status


@pytest.mark.parametrize(("token_count", "is_rejected"), [(500, True), (20, False)])
def test_steps_of_a_shrink_keep_the_excess(start_fleet, monkeypatch, token_count, is_rejected):
    fleet = start_fleet(2)
    fleet.config = replace(fleet.config, tenants={"t": TenantSettings(tokens_per_minute=120)})
    fleet.apply_sizes(fleet.identity.cell_sizes)
    fleet.simulation.run_for(1)
    slot_map = fleet.config.build_initial_map()
    removed_id = next(key for key in PROGRAM_IDS if slot_map.locate_program("t", key)[0] == 1)
    kept_id = next(key for key in PROGRAM_IDS if slot_map.locate_program("t", key)[0] == 0)
    fleet.send_requests("PUT", "/calls/load?wait_s=0", [kept_id], tokens=100_000)
    fleet.send_requests("PUT", "/calls/c0?wait_s=60", [removed_id], tokens=token_count)
    monkeypatch.setattr(resize, "MOVED_CALLS_PER_ENGINE_S", 0.05)  # The resize takes 20 steps.
    fleet.resize(1)
    if is_rejected:  # The whole limit amortizes 2 tokens per second.
        fleet.simulation.run_for(120)
        assert start_program(fleet) == 429
        fleet.simulation.run_for(100)
    assert start_program(fleet) == 200
