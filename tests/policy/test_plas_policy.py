"""Placement, promotion and admission of `plas`, with the failures reported of other routers."""

import cProfile
import pstats
from collections import Counter

import pytest

from plas.bench.baselines.registry import check_policy_settings
from plas.policy.admission import TenantDemand
from plas.protocol.engines import EngineStatus, Finished, ReleaseContext
from plas.protocol.settings import Limits, PolicySettings
from plas.runtime.config import ConfigError
from tests.policy.policy_harness import Fleet

OLD_US = 60_000_000


def build_full_fleet(engine_count=1):
    """Return engines that old programs fill to 80%, and the calls that do so."""
    fleet = Fleet("plas", engine_count)
    return fleet, [
        fleet.submit_call(f"old-{index}", 40_000, service_us=OLD_US)
        for index in range(2 * engine_count)
    ]


def build_report(service_us):
    return Finished(0, 0, service_us, 0, 0, "completed", "", b"", "stop", 0, 0, 0, 0)


@pytest.mark.parametrize("engine_count", [4, 100])
def test_burst_on_a_popular_prefix_is_spread_before_any_engine_reports(engine_count):
    fleet = Fleet("plas", engine_count)
    calls = [
        fleet.submit_call(f"p{index}", 500, prefix_tokens=2000) for index in range(8 * engine_count)
    ]
    counts = Counter(map(fleet.get_engine_index, calls))
    assert len(counts) == engine_count
    assert max(counts.values()) <= 9


def test_new_program_follows_a_long_prefix_until_its_engine_is_full():
    fleet = Fleet("plas", 4)
    calls = [fleet.submit_call(f"p{index}", 100, prefix_tokens=30_000) for index in range(4)]
    assert list(map(fleet.get_engine_index, calls)) == [0, 0, 0, 1]


def test_reported_sharing_lets_an_engine_take_more_programs():
    fleet = Fleet("plas", 1)
    for _ in range(20):
        fleet.policy.update_engine(fleet.engines[0], EngineStatus(0, 0, 0, 0, 0.1), 0)
    calls = [fleet.submit_call(f"p{index}", 100, prefix_tokens=30_000) for index in range(20)]
    assert None not in map(fleet.get_engine_index, calls)


def test_late_turn_stays_with_its_cache_under_imbalance():
    fleet = Fleet("plas", 1)
    parent = fleet.submit_call("long", 40_000, service_us=OLD_US)
    for index in range(30):
        fleet.submit_call(f"p{index}", 500)
    fleet.add_engine(1)
    fleet.finish_call(parent)
    fleet.run_pass(1)
    assert fleet.get_engine_index(fleet.submit_call("long", 700, parent)) == 0


def test_programs_leave_a_thrashing_engine_for_idle_ones():
    fleet = Fleet("plas", 1)
    calls = [fleet.submit_call(f"p{index}", 5000, service_us=OLD_US) for index in range(10)]
    for index in (1, 2, 3):
        fleet.add_engine(index)
    for turn in range(1, 4):
        for index, call in enumerate(calls):
            fleet.finish_call(call)
            calls[index] = fleet.submit_call(f"p{index}", 6000, call)
            fleet.run_pass(turn + index / 2 + 5 * turn)
    counts = Counter(map(fleet.get_engine_index, calls))
    assert counts.keys() == {0, 1, 2, 3}
    assert counts[0] <= 4


def test_uncached_old_call_binds_late_and_a_young_one_at_once():
    fleet, calls = build_full_fleet(2)
    old, young = fleet.submit_call("old", 9000, service_us=OLD_US), fleet.submit_call("young", 3000)
    assert (fleet.get_engine_index(old), fleet.get_engine_index(young)) == (None, 0)
    fleet.finish_call(calls[1])
    fleet.policy.remove_program(calls[1].program, 0)
    fleet.run_pass(1)
    assert fleet.get_engine_index(old) == 1
    assert fleet.commands == [ReleaseContext(1, "t", "old-1")]


def test_small_context_is_paused_before_a_large_one_and_resumes_in_place():
    fleet = Fleet("plas", 1)
    small, large = (fleet.submit_call(f"p{n}", n, service_us=OLD_US) for n in (5000, 40_000))
    young = fleet.submit_call("young", 42_000)
    fleet.finish_call(small)
    paused = fleet.submit_call("p5000", 100, small)
    fleet.finish_call(large)
    assert fleet.get_engine_index(fleet.submit_call("p40000", 100, large)) == 0
    assert fleet.get_engine_index(paused) is None
    assert fleet.commands == [ReleaseContext(0, "t", "p5000")]
    fleet.finish_call(young)
    fleet.run_pass(10)
    assert fleet.get_engine_index(paused) == 0


def test_compaction_releases_the_earlier_context():
    fleet = Fleet("plas", 1)
    fleet.finish_call(fleet.submit_call("p", 60_000))
    compacted = fleet.submit_call("p", 10_000)
    assert fleet.commands == [ReleaseContext(0, "t", "p", compacted.prompt)]


def test_contexts_are_kept_once_programs_return_to_them_after_a_subagent():
    fleet = Fleet("plas", 1)
    call = fleet.submit_call("p", 20_000)
    for _ in range(20):
        fleet.finish_call(call)
        fleet.commands.clear()
        fleet.finish_call(fleet.submit_call("p", 1000))
        call = fleet.submit_call("p", 100, call)
    assert fleet.commands == []


@pytest.mark.parametrize(("pause_s", "expected_index"), [(10, 0), (300, None)])
def test_evicted_young_program_queues_only_if_its_slack_covers_the_wait(pause_s, expected_index):
    fleet, _ = build_full_fleet()
    parent = fleet.submit_call("p", 9000)
    fleet.finish_call(parent)
    fleet.run_pass(pause_s)
    fleet.policy.update_engine(fleet.engines[0], EngineStatus(0, 0, 0, 0, 1, [("t", "p")]), pause_s)
    assert fleet.get_engine_index(fleet.submit_call("p", 100, parent)) == expected_index


def test_promoted_recompute_avoids_an_engine_with_urgent_calls():
    fleet = Fleet("plas", 1)
    for index in range(5):
        fleet.submit_call(f"young-{index}", 13_000)
    fleet.add_engine(1)
    fleet.submit_call("old", 80_000, service_us=OLD_US)
    call = fleet.submit_call("queued", 9000, service_us=OLD_US)
    fleet.run_pass(120)
    assert fleet.get_engine_index(call) == 1


@pytest.mark.parametrize(("new_tokens", "expected_indexes"), [(500, {0}), (30_000, {0, 1, 2, 3})])
def test_fan_out_spreads_only_if_its_branches_are_large(new_tokens, expected_indexes):
    fleet = Fleet("plas", 4)
    parent = fleet.submit_call("p", 10_000)
    fleet.finish_call(parent)
    branches = [fleet.submit_call("p", new_tokens, parent) for _ in range(12)]
    fleet.run_pass(120)
    assert set(map(fleet.get_engine_index, branches)) == expected_indexes


def test_small_fan_outs_queue_once_they_overfill_their_engine():
    fleet = Fleet("plas", 1)
    parents = [fleet.submit_call(f"p{index}", 100) for index in range(30)]
    for parent in parents:
        fleet.finish_call(parent)
    calls = [fleet.submit_call(parent.program.program_id, 900, parent) for parent in parents * 10]
    assert sum(call in fleet.bound_engines for call in calls) == 200


def test_queued_young_calls_wait_for_the_restore_watermark_once_their_program_is_old():
    fleet = Fleet("plas", 0)
    calls = [fleet.submit_call("p", 20_000) for _ in range(21)]
    fleet.add_engine(0)
    fleet.run_pass(1)
    assert sum(call in fleet.bound_engines for call in calls) == 4


def build_round_robin_fleet(parent_tokens, branch_tokens, program_count):
    """Return a fleet without room, and a queued fan-out of 64 branches for each program."""
    fleet = Fleet("plas", 1)
    parents = []
    for index in range(program_count):
        parents.append(fleet.submit_call(f"p{index}", parent_tokens, service_us=OLD_US))
        fleet.finish_call(parents[-1])
        fleet.run_pass(fleet.now + 10)
    fleet.submit_call("large", 200_000, service_us=OLD_US)
    return fleet, [
        [fleet.submit_call(parent.program.program_id, branch_tokens, parent) for _ in range(64)]
        for parent in parents
    ]


def count_bound_calls(fleet, fan_outs):
    return [sum(call in fleet.bound_engines for call in calls) for calls in fan_outs]


def test_queue_beyond_the_bound_promotes_one_call_per_program_and_starves_none():
    fleet, fan_outs = build_round_robin_fleet(1000, 60_000, 5)
    queued_at = fleet.now
    for wait_s, expected_count in [(119, 0), (190, 1), (1000, 1), (64 * 240, 64)]:
        fleet.run_pass(queued_at + wait_s)
        assert count_bound_calls(fleet, fan_outs) == [expected_count] * 5


def test_lost_attempt_does_not_count_as_a_turn():
    fleet, fan_outs = build_round_robin_fleet(1000, 60_000, 5)
    fleet.run_pass(fleet.now + 190)
    lost = fan_outs[0][0]
    fleet.policy.release_call(lost, fleet.bound_engines.pop(lost), None, fleet.now)
    fleet.policy.enqueue_call(lost, fleet.now)
    assert lost not in fleet.bound_engines
    fleet.run_pass(fleet.now + 1)
    assert count_bound_calls(fleet, fan_outs) == [1] * 5


@pytest.mark.parametrize("decode_tokens", [0, 10])
def test_cancelled_attempt_does_not_count_as_a_turn(decode_tokens):
    fleet, fan_outs = build_round_robin_fleet(1000, 60_000, 5)
    fleet.run_pass(fleet.now + 190)
    cancelled = fan_outs[0][0]
    report = Finished(0, 0, 0, 0, decode_tokens, "aborted", "", b"", "", 0, 0, 0, 0)
    fleet.policy.release_call(cancelled, fleet.bound_engines.pop(cancelled), report, fleet.now)
    fleet.run_pass(fleet.now + 6)
    assert count_bound_calls(fleet, fan_outs) == [1] * 5


def test_evicted_context_no_longer_attracts_its_program():
    fleet = Fleet("plas", 2)
    parent = fleet.submit_call("p", 20_000)
    fleet.finish_call(parent)
    fleet.run_pass(10)
    fleet.submit_call("other", 1000)
    fleet.policy.update_engine(fleet.engines[0], EngineStatus(0, 0, 0, 0, 1, [("t", "p")]), 10)
    assert fleet.get_engine_index(fleet.submit_call("p", 100, parent)) == 1


def test_new_owner_sends_a_follow_up_to_the_stored_engine():
    fleet = Fleet("plas", 3)
    parent = fleet.submit_call("p", 20_000)
    program = parent.program
    successor = Fleet("plas", 3)
    program.last_engine = "e2"
    successor.programs["p"] = program
    successor.policy.add_program(program, 0)
    assert successor.get_engine_index(successor.submit_call("p", 100, parent)) == 2


@pytest.mark.parametrize("prompt_tokens", [100, 99_000])
def test_queued_call_of_any_size_is_promoted_at_the_threshold(prompt_tokens):
    fleet, _ = build_full_fleet()
    call = fleet.submit_call("p", prompt_tokens, service_us=OLD_US)
    fleet.run_pass(119.5)
    assert fleet.get_engine_index(call) is None
    fleet.run_pass(120)
    assert fleet.get_engine_index(call) == 0


def test_calls_wait_unrefused_for_the_first_engine():
    fleet = Fleet("plas", 0)
    calls = [fleet.submit_call(f"p{index}", 99_000) for index in range(100)]
    fleet.run_pass(500)
    assert fleet.policy.check_admission("t", 1000, 500) is None
    fleet.policy.release_call(calls[0], None, None, 500)
    fleet.add_engine(0)
    fleet.run_pass(500)
    assert list(map(fleet.get_engine_index, calls)) == [None] + [0] * 99


def test_restarted_engine_outlives_its_old_handle():
    fleet = Fleet("plas", 1)
    parent = fleet.submit_call("p", 20_000)
    restarted = fleet.add_engine(0)
    fleet.policy.remove_engine(fleet.engines[0], 0)
    fleet.finish_call(parent)
    assert fleet.bound_engines[fleet.submit_call("p", 100, parent)] is restarted


def test_refusals_begin_with_the_greedy_tenant_and_end_with_the_queue():
    fleet, calls = build_full_fleet(2)
    for call, tenant in zip(calls, ["greedy", "a", "b", "c"], strict=True):
        call.program.tenant = tenant
        fleet.finish_call(call, build_report(7_000_000 if tenant == "greedy" else 1_000_000))
        fleet.submit_call(call.program.program_id, 1, call)
    refused_tenants, queued = [], []
    for index in range(100):
        queued.append(fleet.submit_call(f"p{index}", 40_000, service_us=OLD_US))
        fleet.run_pass(index / 2)
        for tenant in ("a", "greedy"):
            if tenant not in refused_tenants and fleet.policy.check_admission(tenant, 1, fleet.now):
                refused_tenants.append(tenant)
    assert refused_tenants == ["greedy", "a"]
    for call in queued:
        fleet.policy.release_call(call, None, None, 50)
    fleet.run_pass(51)
    assert fleet.policy.check_admission("greedy", 1, 51) is None


@pytest.mark.parametrize("engine_count", [0, 1])
def test_burst_of_large_prompts_is_refused_before_the_next_pass(engine_count):
    fleet = Fleet("plas", engine_count)
    fleet.run_pass(0)
    replies = [fleet.policy.check_admission("t", 60_000, 0) for _ in range(350)]
    # Each prefill takes 1.34 s, and the limit is 0.35 of the threshold of 120 s.
    assert replies.count(None) == 32


def test_progress_bound_sets_the_drain_time():
    assert PolicySettings().get_drain_time_s() == 120
    assert PolicySettings(progress_bound_s=150).get_drain_time_s() == 30
    with pytest.raises(ConfigError, match="progress_bound_s=100 must exceed"):
        check_policy_settings(PolicySettings(progress_bound_s=100))


def test_retries_do_not_keep_an_unserved_tenant_refused():
    demand = TenantDemand()
    demand.add_service("large", 9_000_000)
    for tenant in "abcd":
        demand.add_service(tenant, 1_000_000)
    for _ in range(1000):
        demand.add_refusal("a", 1_000_000)
        demand.add_refusal("large", 10_000_000)
    assert demand.compute_excess("a") == 0
    assert demand.compute_excess("large") > 0.5


def test_largest_tenant_keeps_half_of_the_range_until_it_retries():
    demand = TenantDemand()
    demand.add_service("large", 1_000_000_000)
    for index in range(50):
        demand.add_service(f"small-{index}", 1_000_000)
    assert demand.compute_excess("large") == 0.5
    demand.add_refusal("large", 10_000_000_000)
    assert demand.compute_excess("large") > 0.9


def test_refused_tenant_keeps_its_share_until_its_refusals_end():
    demand = TenantDemand()
    demand.add_service("greedy", 9_000_000)
    for window in range(1, 7):
        for tenant in "abcd":
            demand.add_service(tenant, 1_000_000)
        if window <= 4:
            demand.add_refusal("greedy", 50_000_000)
            assert demand.compute_excess("greedy") > 0.5
        demand.advance(120 * window)
    assert demand.compute_excess("greedy") == 0


def test_tiny_young_call_passes_a_queue_of_young_programs():
    fleet = Fleet("plas", 1)
    calls = [fleet.submit_call(f"p{index}", 40_000) for index in range(3)]
    calls.append(fleet.submit_call("tiny", 10))
    assert list(map(fleet.get_engine_index, calls)) == [0, 0, None, 0]


def test_idle_programs_of_others_refuse_a_large_tenant_only_at_the_full_limit():
    fleet = Fleet("plas", 1, Limits(live_programs_per_engine=10))
    fleet.policy._demand.add_service("large", 9_000_000)
    for index in range(10):
        assert fleet.policy.check_admission("large", 1, 0) is None
        fleet.finish_call(fleet.submit_call(f"p{index}", 10), build_report(1000))
    assert fleet.policy.check_admission("large", 1, 0) is not None


def test_live_programs_are_capped_per_engine():
    fleet = Fleet("plas", 2, Limits(live_programs_per_engine=3))
    for index in range(6):
        assert fleet.policy.check_admission("t", 1, 0) is None
        fleet.finish_call(fleet.submit_call(f"p{index}", 10))
    assert fleet.policy.check_admission("t", 1, 0) is not None
    assert 120 < fleet.policy.get_worst_case_bound_s() < float("inf")


def count_function_calls(engine_count, program_count):
    """Return the Python calls that 100 programs of two calls cost beside `program_count` others."""
    fleet = Fleet("plas", engine_count)
    for index in range(program_count):
        fleet.submit_call(f"background-{index}", 100)
    with cProfile.Profile() as profile:
        for index in range(100):
            fleet.policy.check_admission("t", 5000, 0)
            parent = fleet.submit_call(f"p{index}", 5000)
            fleet.finish_call(parent)
            fleet.finish_call(fleet.submit_call(f"p{index}", 100, parent))
            fleet.policy.remove_program(parent.program, 0)
    return pstats.Stats(profile).total_calls


def test_work_per_call_does_not_grow_with_programs_or_engines():
    assert count_function_calls(500, 10_000) < 1.1 * count_function_calls(20, 10)
