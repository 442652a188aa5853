"""A program's service class, and the queue in which new batch programs wait for admission."""

import pytest

from plas.policy.interface import Rejection
from plas.protocol import calls
from plas.protocol.engines import Dispatch
from plas.protocol.moves import Redirect
from plas.protocol.sampling import Sampling
from plas.protocol.segments import pack_segment
from plas.protocol.settings import Limits, TenantSettings
from plas.protocol.usage import sum_usage
from plas.scheduler.core.admission_queue import (
    MAX_RESERVATION_COUNT,
    RESERVATION_TIMEOUT_S,
    RETRY_TIMEOUT_S,
)
from tests.scheduler.shard_harness import GATEWAY_PEER
from tests.scheduler.test_rankings import rank_programs

WAITING = {"is_batch": True, "waits_for_admission": True, "wait": calls.Wait.ADMISSION_AND_FINAL}


class BatchCapacity:
    """Replaces the policy's admission by a count of the batch programs that it still accepts."""

    def __init__(self, harness):
        self.free_count = 0
        self._harness = harness
        policy = harness.shard.pools.first.policy
        policy.check_admission, policy.record_admission = self._check, self._record

    def add(self, program_count):
        self.free_count += program_count
        self._harness.advance(0.25, self._harness.host)

    def _check(self, tenant, is_retry, now, is_batch, call=None):
        return Rejection("backlog", 15.0) if is_batch and not self.free_count else None

    def _record(self, tenant, is_retry, is_batch):
        self.free_count -= is_batch


@pytest.fixture
def capacity(harness):
    return BatchCapacity(harness)


def submit(harness, program_id, tenant="t", **fields):
    request_id = 1000 + len(harness.replies)
    replies = harness.replies[request_id] = []
    prompt = (pack_segment(1, 100), b"text", Sampling(64))
    request = calls.Submit(request_id, 0, tenant, program_id, "c", 1, *prompt, **WAITING | fields)
    harness.shard.handle_request(GATEWAY_PEER, request, harness.now)
    harness.commit()
    return replies


def is_released(replies):
    return [type(reply) for reply in replies] == [calls.AdmissionPending, Redirect]


@pytest.mark.parametrize("tenant_class", ["interactive", "batch"])
@pytest.mark.parametrize("is_requested", [False, True])
def test_first_call_fixes_the_class(harness, tenant_class, is_requested):
    is_batch = is_requested or tenant_class == "batch"
    harness.shard.set_tenants({"t": TenantSettings(service_class=tenant_class)}, 1.0, harness.now)
    harness.advance(1, harness.host)
    harness.submit("c0", is_batch=is_requested)
    harness.host.complete_next()
    for call_id in ("after-takeover", "after-eviction"):
        harness.restart()  # The new owner has no tenant settings.
        harness.submit(call_id, is_batch=not is_batch)
        harness.host.complete_next()
        assert harness.get_call(call_id).is_batch == is_batch
        harness.advance(harness.settings.idle_timeout_s + 1, harness.host)
        assert not harness.shard.programs.live
    assert harness.send(calls.GetProgram)[0].is_batch == is_batch
    usage = sum_usage(harness.get_usage_records())["t"]
    assert (usage.call_count, usage.service_us) == (3, 3000)
    assert (usage.batch_call_count, usage.batch_service_us) == (3 * is_batch, 3000 * is_batch)


def test_flood_of_batch_programs_evicts_only_the_excess_of_interactive_ones(build_harness):
    harness = build_harness(Limits(live_programs_per_engine=8))
    BatchCapacity(harness).add(100)
    for index in range(40):
        harness.program_id = f"p{index}"
        harness.submit("c", is_batch=index >= 6)
        harness.host.complete_next()
        harness.advance(0.25, harness.host)
    live_ids = [program.program_id for program in harness.shard.programs.live.values()]
    assert live_ids == [f"p{index}" for index in (2, 3, 4, 5, 36, 37, 38, 39)]


def test_waiting_programs_are_admitted_in_order_of_arrival(harness, capacity):
    waiting = [submit(harness, f"p{index}") for index in range(3)]
    assert isinstance(submit(harness, "interactive", is_batch=False)[0], calls.Admitted)
    capacity.free_count = 1
    late = submit(harness, "late")
    capacity.add(1)
    assert list(map(is_released, [*waiting, late])) == [True, True, False, False]
    assert submit(harness, "p1")[0].is_batch
    assert capacity.free_count == 0
    stats = harness.get_stats()
    assert (stats.load.batch.queued_program_count, stats.load.batch.live_program_count) == (2, 1)
    assert stats.counters["programs_rejected"] == 0


@pytest.mark.parametrize(
    ("retry_id", "retry_key", "delay_s", "is_first"),
    [
        ("early", b"", 15, True),
        ("inferred", b"body", 15, True),
        ("inferred", b"", 15, False),
        ("early", b"", RETRY_TIMEOUT_S + 1, False),
    ],
)
def test_retry_keeps_its_position(harness, capacity, retry_id, retry_key, delay_s, is_first):
    early = submit(harness, "early", retry_key=retry_key)
    harness.advance(1, harness.host)
    later = submit(harness, "later")
    harness.unsubscribe(early)
    harness.advance(delay_s, harness.host)
    retry = submit(harness, retry_id, retry_key=retry_key)
    capacity.add(1)
    assert (is_released(retry), is_released(later)) == (is_first, not is_first)


def test_wait_before_a_rejection_counts_as_elapsed_time(harness, capacity):
    replies = submit(harness, "p")
    harness.advance(50, harness.host)
    harness.unsubscribe(replies)
    assert submit(harness, "p", waits_for_admission=False)[0].code == "program_rejected"
    harness.advance(15, harness.host)
    capacity.free_count = 1
    submit(harness, "p")
    assert harness.send(calls.GetProgram)[0].rejected_s == pytest.approx(65)


def test_waiting_program_has_a_row_in_the_batch_tables(harness, capacity):
    submit(harness, "p")
    harness.advance(5, harness.host)
    rankings = rank_programs(harness, is_batch=True)
    assert (rankings.waiting_count, rankings.waiting_rows) == (1, rankings.rows)
    [row] = rankings.rows
    assert (row.program_id, row.state, row.wait_s) == ("p", "awaiting admission", 5)
    for fields in ({}, {"is_batch": True, "model": "other"}):
        assert rank_programs(harness, **fields).rows == []


def test_rejection_of_a_batch_program_is_no_overload(harness, capacity):
    [error] = submit(harness, "p", waits_for_admission=False)
    assert (error.code, error.retry_after_s) == ("program_rejected", 15.0)
    stats = harness.get_stats()
    assert (stats.load.state, stats.load.rejection_counts) == ("serving", {"batch_capacity": 1})
    assert stats.counters["batch_programs_rejected"] == 1


@pytest.mark.parametrize("loses_gateway", [False, True])
def test_request_that_leaves_the_queue_leaves_no_state(harness, capacity, loses_gateway):
    replies = submit(harness, "p")
    if loses_gateway:
        harness.shard.handle_disconnect(GATEWAY_PEER)
    else:
        harness.unsubscribe(replies)
    capacity.add(1)
    assert (len(replies), capacity.free_count) == (1, 1)
    assert harness.get_stats().load.batch.queued_program_count == 0
    assert harness.send(calls.GetProgram)[0].code == "program_not_found"


def test_unclaimed_reservations_expire(harness, capacity):
    waiting = [submit(harness, f"p{index}") for index in range(MAX_RESERVATION_COUNT + 1)]
    capacity.add(len(waiting))
    assert sum(map(is_released, waiting)) == MAX_RESERVATION_COUNT
    harness.advance(RESERVATION_TIMEOUT_S + 0.25, harness.host)
    assert is_released(waiting[-1])
    assert isinstance(submit(harness, "p0")[0], calls.AdmissionPending)


def test_tenants_take_turns_by_weight(harness, capacity):
    harness.shard.set_tenants({"heavy": TenantSettings(weight=3)}, 1.0, harness.now)
    waiting = {
        tenant: [submit(harness, f"p{index}", tenant) for index in range(20)]
        for tenant in ("light", "heavy")
    }
    for _ in range(16):
        capacity.add(1)
    assert [sum(map(is_released, replies)) for replies in waiting.values()] == [4, 12]


def test_waiting_programs_keep_to_the_tenants_limit(harness, capacity):
    harness.shard.set_tenants({"t": TenantSettings(concurrent_programs=2)}, 1.0, harness.now)
    waiting = [submit(harness, f"p{index}") for index in range(3)]
    capacity.add(3)
    assert list(map(is_released, waiting)) == [True, True, False]
    submit(harness, "p0")
    capacity.add(0)
    assert not is_released(waiting[2])
    harness.host.complete_next()
    capacity.add(0)
    assert is_released(waiting[2])


def test_admission_by_another_call_releases_the_waiting_request(harness, capacity):
    replies = submit(harness, "p")
    harness.submit("other")
    assert is_released(replies)
    assert not submit(harness, "p")[0].is_batch
    assert len(harness.host.take_commands(Dispatch)) == 2
