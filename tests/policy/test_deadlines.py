"""Placement on stock servers that load each other's contexts from a shared store."""

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from plas.policy.store_model import find_shared_tiers
from plas.protocol.engines import EngineStatus, Finished
from plas.protocol.segments import pack_segment
from plas.protocol.tiers import AGE_BIN_COUNT, LoadProfile, StoredContext, TierEstimate
from tests.policy.policy_harness import LONG_PROGRAM_US, THRESHOLD_S, TYPICAL_PROGRAM_US, PlasFleet

LOADS = LoadProfile((1.0,) * AGE_BIN_COUNT, (3e-6,) * AGE_BIN_COUNT)
SHARED = TierEstimate(True, True, 16, LOADS, LOADS)
ABSENT = TierEstimate(shared_sample_count=16)
UNTESTED = TierEstimate()
COMPLETED = Finished(0, 0, 0, 0, 0, "completed", "", b"", "stop", 0, 0, 0, 0)


class StoreFleet(PlasFleet):
    def add_engine(self, index, tiers=SHARED):
        return super().add_engine(index, 1_000_000, can_preempt=False, tiers=tiers)

    def report_tiers(self, engines, tiers):
        for engine in engines:
            engine.spec = msgspec.structs.replace(engine.spec, tiers=tiers)
            self.policy.update_engine(engine, EngineStatus(engine.spec.engine, 0, 0, 0), self.now)

    def start_program(self, program_id, prompt_tokens=100_000, service_us=0):
        """Run a first call, whose context the store then has."""
        self.finish_call(call := self.submit_call(program_id, prompt_tokens), COMPLETED)
        self.add_service(call.program, service_us)
        return call

    def start_programs(self, name, count, pause_s, service_us=0):
        """Return first calls of 100,000 tokens, after a pause that earns their programs slack."""
        calls = [self.start_program(f"{name}-{i}", service_us=service_us) for i in range(count)]
        self.run_pass(self.now + pause_s)
        return calls

    def submit_follow_up(self, parent, new_tokens=100):
        return self.submit_call(parent.program.program_id, new_tokens, parent)

    def submit_turn(self, program_id, previous):
        """Start a program whose prompt continues that of `previous`, as a stock client does."""
        return self.submit_call(program_id, 100, context=previous.prompt)

    def reserve_engine(self):
        self.start_program("short", 100)
        self.run_pass(self.now + 5)


@pytest.mark.parametrize(
    ("estimates", "is_found"),
    [
        ([UNTESTED, UNTESTED], False),
        ([SHARED, UNTESTED, UNTESTED], True),
        ([SHARED, ABSENT], False),
        ([SHARED, SHARED, ABSENT], True),
    ],
)
def test_store_counts_if_most_servers_that_have_tested_it_use_it(estimates, is_found):
    fleet = StoreFleet(0)
    loads = [fleet.add_engine(*item).policy_state for item in enumerate(estimates)]
    assert (find_shared_tiers(loads) is not None) == is_found


@pytest.mark.parametrize(("tiers", "expected_index"), [(SHARED, 1), (ABSENT, 0)])
def test_call_leaves_a_long_prefill_only_while_the_store_works(tiers, expected_index):
    fleet = StoreFleet(1)
    (parent,) = fleet.start_programs("p", 1, pause_s=60)
    fleet.submit_call("cold", 200_000)
    fleet.report_tiers([*fleet.engines, fleet.add_engine(1)], tiers)
    assert fleet.get_engine_index(fleet.submit_follow_up(parent)) == expected_index


def test_call_stays_with_its_context_unless_the_device_has_evicted_that():
    for other_count, expected_index in ((1, 0), (10, 1)):
        fleet = StoreFleet(1)
        (parent,) = fleet.start_programs("p", 1, pause_s=1)
        fleet.submit_follow_up(fleet.start_programs("other", other_count, pause_s=60)[-1])
        fleet.add_engine(1)
        fleet.now += 1
        assert fleet.get_engine_index(fleet.submit_follow_up(parent)) == expected_index


def test_server_that_cannot_use_the_store_gets_no_stored_context():
    fleet = StoreFleet(2)
    parents = fleet.start_programs("p", 4, pause_s=60)
    fleet.add_engine(2, ABSENT)
    assert 2 not in [fleet.get_engine_index(fleet.submit_follow_up(call)) for call in parents]


def test_calls_with_slack_leave_cache_for_a_call_without_slack():
    fleet = StoreFleet(1)
    calls = list(map(fleet.submit_follow_up, fleet.start_programs("p", 9, pause_s=60)))
    assert list(map(fleet.get_engine_index, calls)) == [0] * 7 + [None] * 2
    assert fleet.get_engine_index(fleet.submit_call("new", 100_000)) == 0


def test_completion_binds_the_call_with_the_least_slack_at_once():
    fleet = StoreFleet(1)
    long_parent = fleet.start_program("long", service_us=LONG_PROGRAM_US)
    short_parent, *parents = fleet.start_programs("p", 8, pause_s=60)
    running = list(map(fleet.submit_follow_up, parents))
    long_call, short_call = map(fleet.submit_follow_up, (long_parent, short_parent))
    fleet.run_pass(fleet.now)
    fleet.finish_call(running[0], COMPLETED)
    fleet.run_pass(fleet.now + 0.01)
    assert (fleet.get_engine_index(short_call), fleet.get_engine_index(long_call)) == (0, None)


def test_call_with_ample_slack_binds_before_its_promotion():
    fleet = StoreFleet(1)
    long_parent = fleet.start_program("long", service_us=LONG_PROGRAM_US)
    calls = list(map(fleet.submit_follow_up, fleet.start_programs("p", 12, pause_s=600)))
    long_call, started_at = fleet.submit_follow_up(long_parent), fleet.now
    while long_call not in fleet.bound_engines:  # Short programs keep the queue full.
        call = next(call for call in calls if call in fleet.bound_engines)
        calls.remove(call)
        fleet.finish_call(call, COMPLETED)
        calls.append(fleet.submit_follow_up(call, 1))
        fleet.run_pass(fleet.now + 1)
    assert 10 < fleet.now - started_at < THRESHOLD_S
    assert fleet.priorities[long_call].overdue_in_s is None


def test_new_branch_cannot_spend_the_slack_of_its_program():
    fleet = StoreFleet(1)
    (parent,) = fleet.start_programs("p", 1, pause_s=100)
    assert fleet.priorities[fleet.submit_follow_up(parent)].slack_s > 80
    assert fleet.priorities[fleet.submit_call("p-0", 1000)].slack_s == 0


def test_long_program_gains_no_urgency_by_rewriting_its_history():
    fleet = StoreFleet(1)
    fleet.start_programs("p", 1, pause_s=100, service_us=LONG_PROGRAM_US)
    assert fleet.priorities[fleet.submit_call("p-0", 1000)].slack_s > 100


def test_reserved_engine_takes_only_calls_without_slack_and_with_a_short_prefill():
    fleet = StoreFleet(16)
    previous, *parents = fleet.start_programs("p", 130, pause_s=60)
    fleet.reserve_engine()
    calls = [*map(fleet.submit_follow_up, parents), fleet.submit_call("cold", 100_000)]
    assert set(map(fleet.get_engine_index, calls)) == {*range(1, 16), None}
    assert fleet.get_engine_index(fleet.submit_turn("turn", previous)) == 0


@pytest.mark.parametrize(("engine_count", "pause_s"), [(4, 60), (16, 400)])
def test_no_engine_is_reserved_in_a_small_pool_or_without_calls_for_it(engine_count, pause_s):
    fleet = StoreFleet(engine_count)
    fleet.reserve_engine()
    calls = map(fleet.submit_follow_up, fleet.start_programs("p", 130, pause_s))
    assert set(map(fleet.get_engine_index, calls)) == {*range(engine_count), None}


def test_context_that_a_lost_host_can_have_held_avoids_the_reserved_engine():
    fleet = StoreFleet(24)
    previous, *parents = fleet.start_programs("p", 40, pause_s=60)
    for engine in fleet.engines[::2]:
        fleet.policy.remove_engine(engine, fleet.now)
    fleet.reserve_engine()
    (reserved,) = (x for x in fleet.engines[1::2] if x.policy_state.is_reserved)
    for parent in parents:
        fleet.submit_follow_up(parent)
    assert fleet.get_engine_index(previous) % 2 == 0
    assert fleet.bound_engines[fleet.submit_turn("turn", previous)] is not reserved


def test_calls_with_slack_avoid_the_engines_that_run_most_calls_without_slack():
    fleet = StoreFleet(1)
    parents = fleet.start_programs("p", 12, pause_s=60)
    for index in range(10):
        fleet.submit_call(f"new-{index}", 100)
    fleet.add_engine(1)
    assert {fleet.get_engine_index(fleet.submit_follow_up(call)) for call in parents} == {1, None}


@pytest.mark.parametrize("tiers", [SHARED, UNTESTED])
def test_adapter_is_told_what_ended_prefills_have_left_in_the_store(tiers):
    fleet = StoreFleet(1)
    fleet.report_tiers(fleet.engines, tiers)
    first = fleet.submit_call("first", 100_000)
    fleet.now = 1.0
    assert fleet.submit_turn("overlapping", first).stored.token_count == 0
    fleet.now = 30.0
    stored = fleet.submit_turn("next", first).stored
    assert stored == StoredContext(100_000, pytest.approx(25, abs=4), True)


def test_next_turn_finds_the_whole_history_of_a_long_turn():
    fleet = StoreFleet(1)
    call = fleet.start_program("p")
    for _ in range(50):
        fleet.finish_call(call := fleet.submit_follow_up(call), COMPLETED)
    output = pack_segment(7, 300)
    turn = fleet.submit_call("next", 100, context=call.prompt + output)
    assert turn.stored.token_count == call.prompt_tokens


@settings(derandomize=True, deadline=None, max_examples=60)
@given(st.data())
def test_every_call_is_bound_within_the_bound_whatever_the_store_and_the_engines_do(data):
    fleet = StoreFleet(data.draw(st.sampled_from([1, 3, 9])))
    parents, calls = fleet.start_programs("p", 30, 60, LONG_PROGRAM_US), []
    for index in range(data.draw(st.integers(1, 60))):
        action = data.draw(st.sampled_from(["new", "follow", "follow", "tiers", "replace", "wait"]))
        if action == "new":
            calls.append(fleet.submit_call(f"new-{index}", data.draw(st.integers(1, 250_000))))
        elif action == "follow" and parents:
            calls.append(fleet.submit_follow_up(parents.pop()))
        elif action == "tiers":
            fleet.report_tiers(fleet.engines, data.draw(st.sampled_from([SHARED, ABSENT])))
        elif action == "replace":
            fleet.policy.remove_engine(fleet.engines.pop(0), fleet.now)
            fleet.engines.append(fleet.add_engine(100 + index))
        fleet.run_pass(fleet.now + 1)
    deadline = fleet.now + fleet.policy.get_worst_case_bound_s()
    while not all(call in fleet.bound_engines for call in calls):  # No bound call ever ends.
        assert fleet.now < deadline
        fleet.run_pass(fleet.now + 1)
    for call in calls:
        fleet.finish_call(call, COMPLETED)
    fleet.run_pass(fleet.now + 60)
    for load in (engine.policy_state for engine in fleet.engines):
        assert (load.call_count, load.context_tokens, load.foreground_tokens) == (0, 0, 0)


def test_call_that_moves_prefers_an_engine_of_the_same_host():
    fleet = StoreFleet(1)
    (parent,) = fleet.start_programs("p", 1, pause_s=60)
    fleet.submit_call("cold", 200_000)
    fleet.add_engine(1).incarnation += 1
    fleet.add_engine(2)
    assert fleet.get_engine_index(fleet.submit_follow_up(parent)) == 2


@pytest.mark.parametrize(("delay_s", "is_within_scale"), [(0.0, True), (1000.0, False)])
def test_scale_covers_long_programs_only_while_calls_are_on_time(delay_s, is_within_scale):
    fleet = StoreFleet(1)
    for index in range(100):
        service_us = 20 * TYPICAL_PROGRAM_US if index % 10 == 0 else TYPICAL_PROGRAM_US
        fleet.serve_program(f"earlier-{index}", "t", service_us)
    for index in range(100):
        fleet.add_program(f"p{index}", age_s=delay_s + 10, delay_s=delay_s)
        fleet.start_program(f"p{index}", 100)
    fleet.run_pass(20)
    call = fleet.submit_call("probe", 100, service_us=10 * TYPICAL_PROGRAM_US)
    assert (fleet.priorities[call].slowdown_target < 3) == is_within_scale
