"""Placement on stock servers that load contexts from a shared store or from their own tier."""

from unittest.mock import patch

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from plas.policy.deadlines import DeadlinePlacement
from plas.policy.shares import TenantShares
from plas.policy.store_model import find_tiers
from plas.protocol.engines import EngineSpec, EngineStatus, Finished
from plas.protocol.segments import pack_segment
from plas.protocol.tiers import AGE_BIN_COUNT, LoadProfile, StoredContext, TierEstimate
from plas.scheduler.state.entities import EngineHandle
from tests.policy.policy_harness import LONG_PROGRAM_US, THRESHOLD_S, TYPICAL_PROGRAM_US, PlasFleet

LOADS = LoadProfile((1.0,) * AGE_BIN_COUNT, (3e-6,) * AGE_BIN_COUNT)
SHARED = TierEstimate(True, True, 16, LOADS, LOADS)
ABSENT = TierEstimate(shared_sample_count=16)
UNTESTED = TierEstimate()
LOCAL = TierEstimate(has_local_tier=True, shared_sample_count=16, local=LOADS)
COMPLETED = Finished(0, 0, 0, 0, 0, "completed", "", b"", "stop", 0, 0, 0, 0)


class StoreFleet(PlasFleet):
    def __init__(self, engine_count, tiers=SHARED):
        self._tiers = tiers
        super().__init__(engine_count)

    def add_engine(self, index, tiers=None):
        return super().add_engine(index, 1_000_000, can_preempt=False, tiers=tiers or self._tiers)

    def wait_for_binding(self, call):
        """Return the wait of `call`, during which no bound call ends."""
        started_at = self.now
        while call not in self.bound_engines:
            assert self.now < started_at + 2 * THRESHOLD_S
            self.run_pass(self.now + 0.5)
        return self.now - started_at

    def fill_engines(self, name):
        """Return follow-ups with slack that take 90% of each engine's cache."""
        parents = self.start_programs(name, 9 * len(self.engines), pause_s=600)
        return list(map(self.submit_follow_up, parents))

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
        ([LOCAL, LOCAL, UNTESTED], True),
        ([LOCAL, UNTESTED], False),
    ],
)
def test_tier_counts_if_most_servers_use_it(estimates, is_found):
    fleet = StoreFleet(0)
    loads = [fleet.add_engine(*item).policy_state for item in enumerate(estimates)]
    assert (find_tiers(loads) is not None) == is_found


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
    parent = fleet.start_program("waiting", 50_000)
    assert all(call in fleet.bound_engines for call in fleet.fill_engines("p"))
    call, new_call = fleet.submit_follow_up(parent), fleet.submit_call("new", 50_000)
    fleet.run_pass(fleet.now)
    assert (fleet.get_engine_index(call), fleet.get_engine_index(new_call)) == (None, 0)


def test_completion_binds_the_call_with_the_least_slack_at_once():
    fleet = StoreFleet(1)
    long_parent = fleet.start_program("long", service_us=LONG_PROGRAM_US)
    short_parent = fleet.start_program("short")
    running = fleet.fill_engines("p")
    long_call, short_call = map(fleet.submit_follow_up, (long_parent, short_parent))
    fleet.run_pass(fleet.now)
    fleet.finish_call(running[0], COMPLETED)
    fleet.run_pass(fleet.now + 0.01)
    assert (fleet.get_engine_index(short_call), fleet.get_engine_index(long_call)) == (0, None)


@pytest.mark.parametrize(("wait_s", "expected_id"), [(30, "new"), (0.95 * THRESHOLD_S, "late")])
def test_due_calls_rank_by_attained_service_until_one_nears_its_promotion(wait_s, expected_id):
    fleet = StoreFleet(1)
    running = fleet.fill_engines("p")
    fleet.add_program("late", age_s=100, delay_s=90, attained_service_us=TYPICAL_PROGRAM_US)
    calls = [fleet.submit_call("late", 100_000)]
    fleet.run_pass(fleet.now + wait_s)
    calls.append(fleet.submit_call("new", 100_000))
    fleet.finish_call(running[0], COMPLETED)
    fleet.run_pass(fleet.now)
    assert [x.program.program_id for x in calls if x in fleet.bound_engines] == [expected_id]


def test_fan_out_ranks_behind_a_program_with_more_attained_service():
    fleet = StoreFleet(1)
    running = fleet.fill_engines("p")
    fan_out = [fleet.submit_call("wide", 100_000) for _ in range(60)]
    single = fleet.submit_call("single", 100_000, service_us=TYPICAL_PROGRAM_US // 10)
    for call in running:
        fleet.finish_call(call, COMPLETED)
    fleet.wait_for_binding(single)
    assert sum(call in fleet.bound_engines for call in fan_out) < 8


def test_long_prefill_waits_until_a_bound_call_has_earned_the_slack_for_it():
    fleet = StoreFleet(1)
    long_parent, short_parent = fleet.start_programs("p", 2, pause_s=600)
    fleet.submit_call("new", 100)
    long_call = fleet.submit_follow_up(long_parent, 100_000)
    short_call = fleet.submit_follow_up(short_parent)
    fleet.run_pass(fleet.now)
    assert short_call in fleet.bound_engines
    assert 1 < fleet.wait_for_binding(long_call) < 10


def test_late_call_is_not_held_for_calls_that_are_less_late():
    fleet = StoreFleet(1)
    fleet.run_pass(fleet.now)
    call, waited_s = None, 0.0
    while call not in fleet.bound_engines:
        new_call = fleet.submit_call(f"new-{waited_s}", 100)
        call = call or fleet.submit_call("cold", 100_000)
        fleet.run_pass(fleet.now + 0.5)
        fleet.finish_call(new_call, COMPLETED)
        waited_s += 0.5
    assert 2 < waited_s < 30


def test_call_waits_for_the_only_server_whose_tier_has_its_context():
    fleet = StoreFleet(1, LOCAL)
    parents = [fleet.start_program(name) for name in ("first", "second")]
    running = fleet.fill_engines("p")
    fleet.add_engine(1)
    first, second = map(fleet.submit_follow_up, parents)
    new_call = fleet.submit_call("new", 1000)
    fleet.run_pass(fleet.now + 1)
    assert list(map(fleet.get_engine_index, (first, second, new_call))) == [None, None, 1]
    fleet.finish_call(running[0], COMPLETED)
    fleet.run_pass(fleet.now + 0.5)
    assert list(map(fleet.get_engine_index, (first, second))) == [0, None]
    assert 60 < fleet.wait_for_binding(second) < THRESHOLD_S
    assert fleet.get_engine_index(second) == 1


def test_long_prefill_avoids_the_engine_on_which_a_short_turn_has_just_ended():
    fleet = StoreFleet(2, LOCAL)
    turn = fleet.start_program("turn", 100)
    cold_call = fleet.submit_call("cold", 200_000)
    assert fleet.bound_engines[cold_call] is not fleet.bound_engines[turn]


def test_backlog_of_stored_contexts_rejects_new_programs():
    fleet = StoreFleet(1)
    parents = fleet.start_programs("p", 60, pause_s=0)
    for index in range(200):
        fleet.serve_program(f"call-{index}", "t", 2 * TYPICAL_PROGRAM_US)
    fleet.run_pass(fleet.now + 600)
    for count, is_admitted in ((15, True), (45, False)):
        for _ in range(count):
            fleet.submit_follow_up(parents.pop())
        fleet.run_pass(fleet.now + 5)
        assert (fleet.policy.check_admission("t", False, fleet.now) is None) == is_admitted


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
    previous, *parents = fleet.start_programs("p", 140, pause_s=60)
    fleet.reserve_engine()
    calls = [*map(fleet.submit_follow_up, parents), fleet.submit_call("cold", 100_000)]
    assert set(map(fleet.get_engine_index, calls)) == {*range(1, 16), None}
    turn = fleet.submit_turn("turn", previous)
    fleet.run_pass(fleet.now)
    assert fleet.get_engine_index(turn) == 0


@pytest.mark.parametrize(("engine_count", "pause_s"), [(4, 60), (16, 400)])
def test_no_engine_is_reserved_in_a_small_pool_or_without_calls_for_it(engine_count, pause_s):
    fleet = StoreFleet(engine_count)
    fleet.reserve_engine()
    calls = map(fleet.submit_follow_up, fleet.start_programs("p", 150, pause_s))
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
    fleet.wait_for_binding(turn := fleet.submit_turn("turn", previous))
    assert fleet.bound_engines[turn] is not reserved


@pytest.mark.parametrize(("old_hit_ratio", "is_reserved"), [(1.0, True), (0.7, False)])
def test_context_that_a_full_store_can_have_evicted_avoids_the_reserved_engine(
    old_hit_ratio, is_reserved
):
    profile = LoadProfile((1.0,) + (old_hit_ratio,) * (AGE_BIN_COUNT - 1), LOADS.token_s)
    fleet = StoreFleet(8, TierEstimate(True, True, 16, profile, profile))
    previous, *parents = fleet.start_programs("p", 50, pause_s=200)
    fleet.reserve_engine()
    for parent in parents:
        fleet.submit_follow_up(parent)
    turn = fleet.submit_turn("turn", previous)
    assert fleet.bound_engines[turn].policy_state.is_reserved == is_reserved


def test_reserved_engine_takes_all_calls_while_many_are_due():
    fleet = StoreFleet(8)
    fleet.reserve_engine()
    calls = [fleet.submit_call(f"p{index}", 100_000) for index in range(100)]
    fleet.run_pass(fleet.now + 1)
    assert len(set(map(fleet.get_engine_index, calls)) - {None}) == 8
    (reserved,) = (
        engine.policy_state for engine in fleet.engines if engine.policy_state.is_reserved
    )
    assert len(reserved.calls) == 1  # It was idle.
    fleet.run_pass(fleet.now + 5)
    fleet.run_pass(fleet.now + 1)
    assert len(reserved.calls) > 1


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
            fleet.report_tiers(fleet.engines, data.draw(st.sampled_from([SHARED, LOCAL, ABSENT])))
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


def add_server(fleet, index, host):
    spec = EngineSpec(
        index, f"e{index}", 1_000_000, can_preempt=False, tiers=SHARED, is_server=True
    )
    fleet.policy.add_engine(engine := EngineHandle(spec, host), fleet.now)
    fleet.engines.append(engine)


def test_call_that_moves_prefers_any_host_that_has_its_text():
    fleet = StoreFleet(0)
    add_server(fleet, 0, host=0)
    (call,) = fleet.start_programs("p", 1, pause_s=60)
    add_server(fleet, 1, host=1)
    fleet.policy.remove_engine(fleet.engines[0], fleet.now)
    fleet.finish_call(call := fleet.submit_follow_up(call), COMPLETED)
    fleet.policy.remove_engine(fleet.engines[1], fleet.now)
    add_server(fleet, 2, host=0)
    fleet.submit_call("neighbor", 100)
    fleet.run_pass(fleet.now + 60)
    add_server(fleet, 3, host=2)
    assert fleet.get_engine_index(fleet.submit_follow_up(call)) == 2


def test_each_sample_of_candidates_has_every_host():
    fleet = StoreFleet(0)
    for index in range(60):
        add_server(fleet, index, host=index // 20)
    fleet.run_pass(fleet.now + 1)
    call = fleet.submit_call("p", 100)
    for _ in range(4):
        candidates = fleet.policy._pool.sample_candidates(call)
        assert {load.handle.incarnation for load in candidates} == {0, 1, 2}


UNRELIABLE_LOADS = LoadProfile((0.3,) * AGE_BIN_COUNT, LOADS.token_s)


@pytest.mark.parametrize("tiers", [LOCAL, TierEstimate(True, True, 16, LOADS, UNRELIABLE_LOADS)])
def test_retry_does_not_wait_for_its_context_on_the_engine_that_it_avoids(tiers):
    fleet = StoreFleet(4, tiers)
    (parent,) = fleet.start_programs("p", 1, pause_s=200)
    call = fleet.submit_follow_up(parent)
    engine = fleet.bound_engines.pop(call)
    aborted = msgspec.structs.replace(COMPLETED, outcome="aborted")
    fleet.policy.release_call(call, engine, aborted, fleet.now)
    call.avoided_engines = (engine.spec.name,)
    fleet.policy.enqueue_call(call, fleet.now)
    assert fleet.wait_for_binding(call) < 1
    assert fleet.bound_engines[call] is not engine


def test_excess_call_that_regains_the_foreground_waits_in_its_own_queue():
    """Its tenant still floods, but has no competitor any more."""
    fleet = StoreFleet(1, LOCAL)
    (parent,) = fleet.start_programs("p", 1, pause_s=60)
    fleet.fill_engines("full")
    with patch.object(TenantShares, "is_above_share", return_value=True):
        call = fleet.submit_follow_up(parent)
    fleet.add_engine(1)  # It has cache and a slot, and the call waits for its context instead.
    fleet.policy._tenants.by_name["t"].is_flooding = True
    with patch.object(DeadlinePlacement, "select_engine", return_value=None):
        fleet.run_pass(fleet.now + 1)
    assert call not in fleet.bound_engines
    assert fleet.wait_for_binding(call) < THRESHOLD_S
