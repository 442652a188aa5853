"""A shard can borrow thousands of engines, and lose them at once, without missing its lease."""

from unittest.mock import patch

import msgspec
import pytest

from plas.policy.eligibility import EngineIndex
from plas.policy.engines import EngineLoad
from plas.protocol.engines import EngineStatus
from tests.policy.test_deadlines import StoreFleet

ENGINE_COUNT = 1000


def remove_engine(fleet, engine):
    fleet.policy.remove_engine(engine, fleet.now)


def change_speed(fleet, engine):
    engine.spec = msgspec.structs.replace(engine.spec, speed=1.1)
    fleet.policy.update_engine(engine, EngineStatus(engine.spec.engine, 0, 0, 0), fleet.now)


@pytest.mark.parametrize("change_engine", [remove_engine, change_speed])
def test_change_of_every_engine_visits_each_a_bounded_number_of_times(change_engine):
    fleet = StoreFleet(ENGINE_COUNT)
    fleet.run_pass(fleet.now + 1)
    with patch.object(
        EngineLoad, "estimate_terms", autospec=True, side_effect=EngineLoad.estimate_terms
    ) as estimate_terms:
        for engine in fleet.engines[1:]:
            change_engine(fleet, engine)
        fleet.run_pass(fleet.now + 1)
    assert ENGINE_COUNT < estimate_terms.call_count < 40 * ENGINE_COUNT


def test_removed_engine_gets_no_call_and_no_share_before_the_next_pass():
    fleet = StoreFleet(100)
    fleet.run_pass(fleet.now + 1)
    removed = fleet.engines[:2]
    for engine in removed:
        remove_engine(fleet, engine)
    calls = [fleet.submit_call(f"p{index}", 1000) for index in range(200)]
    fleet.policy.update_shares(fleet.engines[2:], fleet.now)
    fleet.run_pass(fleet.now + 1)
    assert all(fleet.bound_engines[call] not in removed for call in calls)


def test_removed_reserved_engine_gets_no_call_before_the_next_pass():
    fleet = StoreFleet(100)
    fleet.reserve_engine()
    reserved = [engine for engine in fleet.engines if engine.policy_state.is_reserved]
    for engine in (removed := reserved[:2]):
        remove_engine(fleet, engine)
    calls = [fleet.submit_call(f"p{index}", 100) for index in range(200)]
    assert all(fleet.bound_engines[call] not in removed for call in calls)


def test_loss_of_every_engine_rebuilds_the_index_rarely():
    fleet, update = StoreFleet(ENGINE_COUNT), EngineIndex.update_engines
    fleet.run_pass(fleet.now + 1)
    with patch.object(EngineIndex, "update_engines", autospec=True, side_effect=update) as updates:
        for load in list(fleet.policy._pool.loads):
            remove_engine(fleet, load.handle)
    assert updates.call_count < ENGINE_COUNT / 4 and not fleet.policy._pool.index.all.engines
