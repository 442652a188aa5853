"""A burst of calls is settled, placed and dispatched over several events."""

import pytest

from plas.policy import binding
from plas.policy.heap import KeyedHeap
from plas.protocol.engines import Dispatch
from plas.protocol.settings import Limits
from plas.scheduler.core import reports
from plas.scheduler.pools import runnable_calls, sharing
from plas.scheduler.state import hosts
from tests.scheduler.shard_harness import build_finished

CALL_COUNT = 20
MAX_COUNT = 6


@pytest.fixture
def harness(build_harness):
    harness = build_harness()
    for index in range(CALL_COUNT):
        harness.program_id = f"p{index}"
        harness.submit("c0")
    assert len(harness.host.take_commands(Dispatch)) == CALL_COUNT
    return harness


def record_dispatch_counts(monkeypatch):
    """Return a list that receives the number of dispatches of each commit."""
    counts, send_commands = [], hosts.HostLinks.send_commands

    def count_and_send(links, transaction):
        commands = [item for items in transaction.commands.values() for item in items]
        counts.append(sum(isinstance(command, Dispatch) for command in commands))
        send_commands(links, transaction)

    monkeypatch.setattr(hosts.HostLinks, "send_commands", count_and_send)
    return counts


def test_redispatch_after_a_takeover_continues_in_the_next_commits(harness, monkeypatch):
    monkeypatch.setattr(runnable_calls, "MAX_QUEUED_CALLS_PER_ROUND", MAX_COUNT)
    counts = record_dispatch_counts(monkeypatch)
    harness.restart()
    assert (max(counts), sum(counts)) == (MAX_COUNT, CALL_COUNT)


def test_retries_of_a_lost_host_continue_in_the_next_commits(harness, monkeypatch):
    monkeypatch.setattr(runnable_calls, "MAX_QUEUED_CALLS_PER_ROUND", MAX_COUNT)
    counts = record_dispatch_counts(monkeypatch)
    harness.advance(10, harness.add_host())
    # The first commit has one round from the tick, and one from its own start.
    assert (max(counts), sum(counts)) == (2 * MAX_COUNT, CALL_COUNT)


def test_attempts_of_a_lost_host_end_over_several_ticks(harness, monkeypatch):
    for module in (hosts, reports):
        monkeypatch.setattr(module, "MAX_LOST_ATTEMPTS_PER_TICK", MAX_COUNT)
    counts = record_dispatch_counts(monkeypatch)
    harness.advance(10, harness.add_host())
    assert (max(counts), sum(counts)) == (MAX_COUNT, CALL_COUNT)
    assert len(harness.shard.hosts.by_incarnation) == 1


def test_new_engine_takes_a_backlog_over_several_commits(harness, monkeypatch):
    monkeypatch.setattr(binding, "MAX_BINDINGS_PER_ROUND", MAX_COUNT)
    harness.shard.handle_disconnect(harness.host.peer)
    other_host = harness.add_host(model="other")
    harness.advance(10, other_host)
    counts = record_dispatch_counts(monkeypatch)
    harness.advance(0.5, harness.add_host())
    assert (max(counts), sum(counts)) == (MAX_COUNT, CALL_COUNT)


def test_frame_has_a_limited_number_of_dispatches(harness, monkeypatch):
    monkeypatch.setattr(hosts, "MAX_FRAME_STARTS", MAX_COUNT)
    counts, send_frame = [], hosts.HostLinks._send_frame

    def count_and_send(links, link, commands, *arguments, **options):
        counts.append(sum(isinstance(command, Dispatch) for command in commands))
        send_frame(links, link, commands, *arguments, **options)

    monkeypatch.setattr(hosts.HostLinks, "_send_frame", count_and_send)
    harness.restart()
    assert (max(counts), sum(counts)) == (MAX_COUNT, CALL_COUNT)


def test_held_calls_are_not_visited_again_in_each_round(harness, monkeypatch):
    monkeypatch.setattr(runnable_calls, "MAX_QUEUED_CALLS_PER_ROUND", 1)
    pool, visited_calls = harness.shard.pools.first, []
    calls = [program.open_calls["c0"] for program in harness.shard.programs.live.values()]

    class RecordingHeap(KeyedHeap):
        def __iter__(self):
            visited_calls.extend(super().__iter__())
            return super().__iter__()

    pool.runnable_calls.held_calls = heap = RecordingHeap()
    for index, call in enumerate(calls):
        heap.push(call, -index)
    released_calls = []
    monkeypatch.setattr(pool.runnable_calls, "enqueue_call", lambda x, _: released_calls.append(x))
    for _ in calls:
        pool.runnable_calls.release_held_calls(0.0)
    assert (released_calls, visited_calls) == (calls[::-1], [])


def start_held_fan_out(harness, monkeypatch):
    """After a takeover, the held calls are a fan-out, and then the call of a longer program."""
    harness.program_id = "long"
    harness.submit("c0")
    harness.host.complete_next(service_us=10**9)
    harness.submit("c1")
    harness.program_id, harness.now = "fan-out", harness.now + 1
    for index in range(5 * CALL_COUNT):
        harness.submit(f"c{index}")
    monkeypatch.setattr(runnable_calls, "MAX_QUEUED_CALLS_PER_ROUND", MAX_COUNT)

    def commit_once():
        if (batch := harness.take_batch()) is not None:
            [outcome] = harness.database.commit([batch])
            harness.shard.complete_batch(outcome.reads, harness.now)

    monkeypatch.setattr(harness, "commit", commit_once)
    harness.restart()
    return harness.shard.programs.live


def test_deferred_calls_of_a_fan_out_do_not_keep_other_calls_held(build_harness, monkeypatch):
    harness = build_harness(Limits(concurrent_calls_per_program=2))
    programs = start_held_fan_out(harness, monkeypatch)
    for _ in range(2 * CALL_COUNT):  # Calls of the fan-out end between the commits.
        harness.host.report(*map(build_finished, harness.host.take_commands(Dispatch)))
    long_program, fan_out = sorted(programs.values(), key=lambda x: -x.record.attained_service_us)
    assert (len(long_program.open_calls), bool(fan_out.open_calls)) == (0, True)


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_overdue_call_passes_the_held_calls_of_shorter_programs(
    build_harness, monkeypatch, is_cancelled
):
    harness = build_harness()
    programs = start_held_fan_out(harness, monkeypatch)
    runnable = harness.shard.pools.first.runnable_calls
    [call] = next(x for x in programs.values() if x.program_id == "long").open_calls.values()
    runnable.release_held_calls(harness.now)
    assert call.phase.name == "HELD"
    if is_cancelled:
        harness.shard.lifecycle.cancel_call(call, "cancelled", harness.now)
    runnable.release_held_calls(call.wait_started_at + runnable._promotion_threshold_s + 0.5)
    assert call.phase.name == ("FINAL" if is_cancelled else "BOUND")
    assert runnable.held_calls


def test_held_call_that_is_suspended_leaves_its_slot_to_a_deferred_one(build_harness):
    harness = build_harness(Limits(concurrent_calls_per_program=1))
    for index in range(3):
        harness.submit(f"c{index}")
    [program] = harness.shard.programs.live.values()
    harness.shard.pools.first.runnable_calls.held_calls = KeyedHeap()
    [dispatch] = harness.host.take_commands(Dispatch)
    harness.shard.handle_frame(harness.host.build_frame(build_finished(dispatch)), harness.now)
    program.open_calls["c1"].retry_at = harness.now + 1
    harness.commit()
    assert [call.phase.name for call in program.open_calls.values()] == ["SUSPENDED", "BOUND"]


def test_report_estimates_the_demand_of_a_backlog_from_a_sample(harness, monkeypatch):
    monkeypatch.setattr(sharing, "DEMAND_WEIGHT", 1.0)
    shard, sampled_calls = harness.shard, []

    def measure_demand():
        [report] = shard.sharing.build_report(0, harness.now).pools.values()
        return report.demands[0]

    expected_demand, measure_demands = measure_demand(), shard.sharing._measure_demands
    monkeypatch.setattr(sharing, "MAX_SAMPLED_CALL_COUNT", MAX_COUNT)
    monkeypatch.setattr(
        shard.sharing,
        "_measure_demands",
        lambda calls, engines: sampled_calls.extend(calls) or measure_demands(calls, engines),
    )
    assert [measure_demand() for _ in range(4)] == [pytest.approx(expected_demand)] * 4
    assert len(sampled_calls) == len(set(sampled_calls)) == CALL_COUNT


def test_first_report_of_a_new_owner_has_its_whole_demand(harness):
    def measure_demand():
        [report] = harness.shard.sharing.build_report(0, harness.now).pools.values()
        return report.demands[0]

    expected_demand = [measure_demand() for _ in range(100)][-1]
    harness.restart()
    assert measure_demand() == pytest.approx(expected_demand)
