"""Retention, evictions, erasures and reads do a bounded amount of work per commit, and keep up."""

from itertools import chain

import pytest

from plas.protocol import calls
from plas.protocol.engines import Dispatch
from plas.scheduler import retention
from plas.scheduler.core import loader, programs
from plas.scheduler.state import erasure
from plas.store.interface import ReadExpired
from tests.scheduler.shard_harness import GATEWAY_PEER, build_finished
from tests.scheduler.test_deleted_calls import complete_chain, delete_call
from tests.scheduler.test_log_purge import run_program
from tests.scheduler.test_retention import RETENTION_S, advance_with_retention, stall_store

STEP_SIZE = 4


@pytest.fixture(autouse=True)
def _use_small_steps(monkeypatch):
    monkeypatch.setattr(retention, "EXPIRY_BATCH_SIZE", STEP_SIZE)
    monkeypatch.setattr(programs, "MAX_EVICTIONS_PER_STEP", STEP_SIZE)


def is_deleted(harness, program_id):
    harness.program_id = program_id
    return getattr(harness.send(calls.GetCall, "c0")[0], "code", None) == "program_deleted"


def run_programs(harness, count):
    for index in range(count):
        run_program(harness, f"p{index}")
    return [f"p{index}" for index in range(count)]


def test_polls_of_results_delay_no_expiry(build_harness):
    harness, polls = build_harness(idle_timeout_s=2), []
    program_ids = run_programs(harness, STEP_SIZE)
    advance_with_retention(harness, 5)
    for harness.program_id in program_ids:
        polls.append(harness.send(calls.GetResults, 1, 9, True))
    assert not any(polls)
    run_program(harness, "other")
    advance_with_retention(harness, 2 * RETENTION_S)
    assert [reply.code for [reply] in polls] == ["program_deleted"] * STEP_SIZE
    assert all(is_deleted(harness, program_id) for program_id in [*program_ids, "other"])


@pytest.mark.parametrize("idle_timeout_s", [1000, 2])
@pytest.mark.parametrize("batch_bytes", [1, retention.EXPIRY_BATCH_BYTES])
def test_programs_expire_on_time_in_steps(build_harness, monkeypatch, idle_timeout_s, batch_bytes):
    monkeypatch.setattr(retention, "EXPIRY_BATCH_BYTES", batch_bytes)
    harness = build_harness(idle_timeout_s=idle_timeout_s)
    program_ids = run_programs(harness, 20 * STEP_SIZE)
    advance_with_retention(harness, RETENTION_S - 5)
    assert bool(harness.shard.programs.live) == (idle_timeout_s > RETENTION_S)
    run_program(harness, "recent")
    batches = harness.record_batches()
    advance_with_retention(harness, 10)
    step_size = 1 if batch_bytes == 1 else STEP_SIZE
    assert max(len(batch.programs) for batch in batches) <= step_size + 1
    assert all(is_deleted(harness, program_id) for program_id in program_ids)
    assert not is_deleted(harness, "recent")


def test_programs_with_one_timeout_leave_memory_in_steps(build_harness):
    harness = build_harness(idle_timeout_s=2)
    run_programs(harness, 20 * STEP_SIZE)
    batches = harness.record_batches()
    harness.advance(3, harness.host)
    assert not harness.shard.programs.live
    assert max(len(batch.programs) for batch in batches) <= 2 * STEP_SIZE


def test_store_outage_accumulates_no_reads_of_expired_rows(harness):
    batches = harness.record_batches()
    stall_store(harness, RETENTION_S, is_pipeline_full=True)
    harness.commit()
    assert sum(isinstance(read, ReadExpired) for batch in batches for read in batch.reads) <= 2


@pytest.mark.parametrize("parent_count", [1, 8])
def test_results_with_deleted_follow_ups_scan_the_history_once(harness, monkeypatch, parent_count):
    scans, iterate = [], erasure.iterate_newest_first
    complete_chain(harness, 10)
    for index in range(parent_count):
        harness.submit(f"parent{index}")
    dispatches = harness.host.take_commands(Dispatch)
    harness.submit("open")
    for index in range(16):
        harness.submit(f"follow-up{index}", parent=f"parent{index % parent_count}")
        assert delete_call(harness, f"follow-up{index}") == "deleted"
    monkeypatch.setattr(erasure, "iterate_newest_first", lambda p: scans.append(p) or iterate(p))
    batches = harness.record_batches()
    harness.host.report(*map(build_finished, dispatches))
    assert len(scans) == 1 and len(batches[0].dropped_results) == 16


def test_requests_that_wait_for_one_read_are_served_in_steps_and_in_order(harness, monkeypatch):
    monkeypatch.setattr(loader, "MAX_REQUESTS_PER_EVENT", STEP_SIZE)
    request_ids, counts = range(-20, 0), []
    for request_id in request_ids:
        request = calls.GetProgram(request_id, 0, "t", "unknown")
        harness.shard.handle_request(GATEWAY_PEER, request, harness.now)
    while batch := (ready := harness.shard.take_ready(harness.now)).batch or ready.messages:
        counts.append([reply.request_id for peer, reply in ready.messages if peer == GATEWAY_PEER])
        if batch is ready.batch:
            harness.shard.complete_batch(harness.database.commit([batch])[0].reads, harness.now)
    assert max(map(len, counts)) == STEP_SIZE and list(chain(*counts)) == list(request_ids)


def test_requests_for_one_program_delay_no_other_read(harness, monkeypatch):
    monkeypatch.setattr(loader, "MAX_REQUESTS_PER_EVENT", STEP_SIZE)
    for request_id in range(-20, 0):
        tenant = "other" if request_id == -1 else "poller"
        request = calls.GetProgram(request_id, 0, tenant, "unknown")
        harness.shard.handle_request(GATEWAY_PEER, request, harness.now)
    for _ in range(2):  # The first commit reads, and the second releases the replies.
        batch = harness.take_batch()
        harness.shard.complete_batch(harness.database.commit([batch])[0].reads, harness.now)
    messages = harness.shard.take_ready(harness.now).messages
    assert -1 in [reply.request_id for peer, reply in messages if peer == GATEWAY_PEER]


@pytest.mark.parametrize("idle_timeout_s", [1000, 2])
def test_cancelled_expiries_delete_no_further_program(build_harness, idle_timeout_s):
    harness = build_harness(idle_timeout_s=idle_timeout_s)
    program_ids = run_programs(harness, 20 * STEP_SIZE)
    for _ in range(RETENTION_S):
        harness.advance(1, harness.host)
    harness.shard.expire_programs(1)
    batch = harness.take_batch()
    harness.shard.cancel_expiries()
    harness.shard.complete_batch(harness.database.commit([batch])[0].reads, harness.now)
    harness.commit()
    assert sum(is_deleted(harness, program_id) for program_id in program_ids) <= STEP_SIZE
    advance_with_retention(harness, RETENTION_S)
    assert all(is_deleted(harness, program_id) for program_id in program_ids)
