"""A recovery keeps what any of its stores needs in order to find the calls that it has."""

from msgspec.structs import replace

from plas.admin.recovery_plan import Evidence, plan_recovery
from plas.protocol.versions import MIN_PROTOCOL_VERSION, PROTOCOL_VERSION
from plas.runtime.config import CellSettings, ClusterConfig
from plas.store.interface import Membership, StoreState

CONFIG = ClusterConfig([CellSettings(f"sqlite://127.0.0.1:{port}") for port in (1, 2)])


def plan_slot_map(slot_maps, known_map):
    states = {cell: StoreState(Membership([], []), is_held=True) for cell in slot_maps}
    evidence = Evidence(states, slot_maps, known_map, {cell: [] for cell in states})
    return plan_recovery(CONFIG, evidence, 1000).slot_map


def test_undone_restore_returns_the_fleet_version_and_the_body_limit_of_its_store():
    initial = CONFIG.build_initial_map()
    recovered = replace(initial, version=9, fleet_version=MIN_PROTOCOL_VERSION)
    original = replace(initial, version=2, fleet_version=PROTOCOL_VERSION, max_body_bytes=1 << 30)
    slot_map = plan_slot_map({0: recovered, 1: original}, recovered)
    assert (slot_map.fleet_version, slot_map.max_body_bytes) == (PROTOCOL_VERSION, 1 << 30)
    assert (
        plan_slot_map({0: recovered, 1: recovered}, original).fleet_version == MIN_PROTOCOL_VERSION
    )
