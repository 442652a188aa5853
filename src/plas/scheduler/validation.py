"""Checks that a shard's containers agree with each other. Only tests call this."""

from plas.scheduler.shard import Shard
from plas.scheduler.state.entities import CallPhase, OpenCall, PoolMember, Program


def validate_state(shard: Shard) -> None:
    """Raise `AssertionError` if the state of `shard` is inconsistent between two events."""
    programs, waiter_count = shard.programs, 0
    assert programs.idle.keys() <= programs.live.keys() <= programs.by_key.keys()
    assert programs.idle_bytes == sum(program.history_bytes for program in programs.idle.values())
    assert programs.live_batch_count == sum(
        program.record.is_batch for program in programs.live.values()
    )
    for key, program in programs.by_key.items():
        assert program.is_live == (key in programs.live)
        is_busy = bool(program.open_calls or program.attempts)
        assert program.is_live or not is_busy
        assert (key in programs.idle) == (program.is_live and not is_busy)
        _validate_program(shard, program)
        waiter_count += sum(map(len, (program.result_waiters or {}).values()))
        waiter_count += sum(len(call.waiters) for call in program.open_calls.values())
    for pool in shard.pools:
        members = (program.members.get(pool.model) for program in programs.live.values())
        assert pool.members.keys() == set(filter(None, members))
        batch_members = [
            member for member, program in pool.members.items() if program.record.is_batch
        ]
        assert pool.batch_member_count == len(batch_members)
        assert pool.open_call_count == sum(member.open_call_count for member in pool.members)
        assert pool.open_batch_call_count == sum(item.open_call_count for item in batch_members)
        active_members = {member for member in pool.members if member.runnable_count}
        assert active_members == set().union(*pool.tenant_limits.active_programs.values())
    usable_engines = {engine for engine in shard.pools.iterate_engines() if engine.is_enrolled}
    assert usable_engines == {engine for pool in shard.pools for engine in pool.engines.usable}
    assert waiter_count == shard.waiters.count
    for link in shard.hosts.by_incarnation.values():
        for attempt_id, attempt in link.attempts.items():
            assert programs.live[attempt.program.key].attempts[attempt_id] is attempt
        for engine in link.engines.values():
            assert engine.attempt_count == sum(a.engine is engine for a in link.attempts.values())


def _validate_program(shard: Shard, program: Program) -> None:
    calls = program.open_calls.values()
    assert program.is_deleted or program.record.call_count == len(program.history) + len(calls)
    assert program.pending_bytes == sum(call.record.measure_parameters() for call in calls)
    service_us = sum(member.service_us for member in program.members.values())
    assert program.record.attained_service_us == service_us
    for member in program.members.values():
        _validate_member(program, member)
    for call in calls:
        assert program.members[call.member.model] is call.member
        _validate_call(shard, call)


def _validate_member(program: Program, member: PoolMember) -> None:
    calls = [call for call in program.open_calls.values() if call.member is member]
    assert member.open_call_count == len(calls)
    assert member.runnable_count == sum(not call.blocker_count for call in calls)
    queued_count = sum(call.phase is CallPhase.QUEUED for call in calls)
    attempt_count = sum(attempt.member is member for attempt in program.attempts.values())
    assert member.scheduled_count == queued_count + attempt_count
    deferred_calls = {call for call in calls if call.phase is CallPhase.DEFERRED}
    assert deferred_calls == set(member.deferred_calls or ())


def _validate_call(shard: Shard, call: OpenCall) -> None:
    phase, open_calls = call.phase, call.program.open_calls
    assert phase is not CallPhase.FINAL
    assert call.blocker_count == sum(call_id in open_calls for call_id in call.record.depends_on)
    assert (phase is CallPhase.BLOCKED) == (call.blocker_count > 0)
    runnable_calls = shard.pools.by_model[call.member.model].runnable_calls
    assert (phase is CallPhase.HELD) == (call in (runnable_calls.held_calls or ()))
    assert phase is not CallPhase.ISOLATED or call in runnable_calls.isolated_calls
    assert (phase is CallPhase.SUSPENDED) == (call in runnable_calls.suspended_calls)
    assert (phase is CallPhase.BOUND) == (call.attempt is not None)
    assert call.attempt is None or call.attempt.call is call
    assert all(waiter.target is call for waiter in call.waiters)
    assert call.waiters.keys() >= set(call.streams)
