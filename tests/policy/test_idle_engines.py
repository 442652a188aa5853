"""No call waits, and no program is rejected, beside an idle engine that could run it."""

import pytest
from msgspec.structs import replace

from plas.policy.deadlines import RESERVE_IDLE_S
from plas.policy.interface import Rejection
from plas.protocol.cost_model import ENGINE_PRESETS
from plas.protocol.engines import EngineStatus
from plas.protocol.segments import pack_segment
from plas.protocol.settings import Limits
from tests.policy.policy_harness import PlasFleet
from tests.policy.random_fleet import RandomFleet
from tests.policy.test_deadlines import COMPLETED, LOCAL, StoreFleet


def list_reserved(fleet):
    return [engine for engine in fleet.engines if engine.policy_state.is_reserved]


@pytest.mark.parametrize("seed", range(12))
def test_mixed_fleet_neither_delays_nor_rejects_a_call_beside_an_idle_engine(seed):
    counts = RandomFleet(seed, is_extended=True).run()
    assert all(counts[name] for name in ("FOREGROUND", "BATCH", "restricted", "timed_out"))


@pytest.mark.parametrize("message_count", [1, 200])
def test_prefix_of_idle_contexts_counts_once(message_count):
    fleet = PlasFleet(0)
    load = fleet.add_engine(0, ENGINE_PRESETS["small-cache"]).policy_state
    prefix = b"".join(pack_segment(i, 40_000 // message_count) for i in range(message_count))
    parents = [None] * 100
    for _ in range(3):
        for index, parent in enumerate(parents):
            parents[index] = call = fleet.submit_call(f"s{index}", 10, parent, context=prefix)
            assert call in fleet.bound_engines
            fleet.finish_call(call, COMPLETED)
    assert 40_000 < load.context_tokens < 250_000
    fleet.run_pass(20)
    assert (load.context_tokens, load.idle_prefix_counts) == (0, {})


@pytest.mark.parametrize("outcome", ["failed", "aborted"])
def test_prompt_that_never_ran_is_no_load(outcome):
    fleet = PlasFleet(0)
    load = fleet.add_engine(0, 65_536, context_tokens=32_768).policy_state
    for index in range(6):
        call = fleet.submit_call(f"p{index}", 200_000)
        fleet.finish_call(call, replace(COMPLETED, outcome=outcome))
    assert load.context_tokens == 0


def test_idle_contexts_are_no_backlog_of_a_small_call():
    fleet = PlasFleet(0)
    fleet.add_engine(0, ENGINE_PRESETS["small-cache"])
    for index in range(12):
        fleet.finish_call(fleet.submit_call(f"p{index}", 200_000), COMPLETED)
    fleet.submit_call("small", 10)
    fleet.run_pass(5)
    assert fleet.admit_program("t", False, fleet.now) is None


def test_engine_gets_a_queued_call_as_soon_as_it_is_idle():
    fleet = PlasFleet(1)
    running, queued = (fleet.submit_call(name, 60_000) for name in "ab")
    fleet.run_pass(1)
    assert queued not in fleet.bound_engines
    fleet.finish_call(running, COMPLETED)
    fleet.run_pass(1.01)
    assert queued in fleet.bound_engines


def test_follow_up_does_not_wait_for_its_context_on_a_reserved_server():
    fleet = StoreFleet(16)
    parents = [fleet.submit_call(f"p{index}", 100_000) for index in range(16)]
    for parent in parents:
        fleet.finish_call(parent, COMPLETED)
    fleet.run_pass(400)
    for _ in range(8):
        fleet.policy.remove_engine(fleet.engines.pop(), fleet.now)
    fleet.reserve_engine()
    (reserved,) = list_reserved(fleet)
    parent = next(call for call in parents if fleet.bound_engines[call] is reserved)
    assert fleet.wait_for_binding(fleet.submit_follow_up(parent)) == 0


@pytest.mark.parametrize("is_batch", [False, True])
def test_reserved_server_takes_the_calls_of_its_own_adapter(is_batch):
    fleet = StoreFleet(8)
    fleet.reserve_engine()
    (reserved,) = list_reserved(fleet)
    reserved.spec = replace(reserved.spec, variants=("sql",))
    fleet.policy.update_engine(reserved, EngineStatus(0, 0, 0, 0), fleet.now)
    fleet.add_program("p", age_s=60, is_batch=is_batch)
    assert fleet.bound_engines.get(fleet.submit_call("p", 50_000, variant="sql")) is reserved


def test_follow_up_does_not_wait_for_its_context_behind_a_slow_link():
    fleet = StoreFleet(2, LOCAL)
    (parent,) = fleet.start_programs("p", 1, pause_s=150)
    fleet.bound_engines[parent].has_slow_link = True
    fleet.run_pass(fleet.now + 1)
    assert fleet.wait_for_binding(fleet.submit_follow_up(parent)) == 0


def test_call_that_waits_for_its_own_server_delays_no_batch_call_on_another():
    fleet = StoreFleet(1, LOCAL)
    (parent,) = fleet.start_programs("p", 1, pause_s=60)
    fleet.fill_engines("full")
    fleet.add_engine(1)
    call = fleet.submit_follow_up(parent)
    fleet.run_pass(fleet.now + 1)
    fleet.add_program("batch", is_batch=True)
    batch_call = fleet.submit_call("batch", 1000)
    assert (fleet.get_engine_index(call), fleet.get_engine_index(batch_call)) == (None, 1)


def test_reserved_server_takes_a_queued_call_once_it_has_stayed_idle():
    fleet = StoreFleet(8)
    fleet.reserve_engine()
    (reserved,) = list_reserved(fleet)
    load, started_at = reserved.policy_state, fleet.now
    load.released_at = started_at
    for index in range(20):
        fleet.add_program(f"p{index}", age_s=600)
        fleet.submit_call(f"p{index}", 200_000)
    fleet.run_pass(started_at + RESERVE_IDLE_S - 1)
    assert not load.calls
    fleet.run_pass(started_at + RESERVE_IDLE_S)
    assert len(load.calls) == 1


def test_idle_reserved_server_is_no_way_around_the_limit_on_the_backlog(monkeypatch):
    fleet = StoreFleet(8)
    fleet.reserve_engine()
    (reserved,) = list_reserved(fleet)
    rejection = Rejection("backlog", 15.0)
    monkeypatch.setattr(fleet.policy._admission, "check_new_program", lambda *_: rejection)
    reserved.policy_state.released_at = fleet.now
    for index in range(20):
        fleet.add_program(f"p{index}", age_s=600)
        fleet.submit_call(f"p{index}", 400_000)
    fleet.run_pass(fleet.now + 1)
    assert fleet.policy._pool.list_idle() == [reserved.policy_state]
    assert fleet.submit_call("new", 20_000, is_checked=True) is None


@pytest.mark.parametrize("kind", ["interactive", "batch", "admitted"])
def test_call_beyond_the_slots_takes_the_idle_engine_that_has_admitted_it(kind):
    """Placement avoids the slow engine, which would then admit one program after another."""
    fleet = PlasFleet(1, Limits(active_programs_per_engine=4))
    fleet.engines.append(fleet.add_engine(1, speed=0.02))
    for index in range(20):
        fleet.add_program(f"p{index}", is_batch=kind == "batch")
        if kind == "admitted":
            fleet.finish_call(fleet.submit_call(f"p{index}", 100), COMPLETED)
    engine_indexes = []
    for index in range(20):
        if (call := fleet.submit_call(f"p{index}", 100, is_checked=True)) is not None:
            engine_indexes.append(fleet.get_engine_index(call))
            fleet.policy._batch_admission.record_arrival("t")
    assert engine_indexes == [0] * (1 if kind == "batch" else 4) + [1]
