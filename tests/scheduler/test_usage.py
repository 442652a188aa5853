"""Usage totals are exact across takeovers, compactions, deletions and merges."""

import random

import pytest

from plas.protocol import calls
from plas.protocol.engines import Dispatch, Progress
from plas.protocol.frames import ReportFrame
from plas.protocol.usage import (
    FIRST_USAGE_CURSOR,
    GetUsageHistory,
    MergeUsage,
    TenantUsage,
    UsageRecord,
    sum_usage,
)
from tests.scheduler.shard_harness import build_finished
from tests.scheduler.test_log import SMALL_LIMITS


@pytest.mark.parametrize("seed", range(5))
def test_totals_equal_the_sum_of_the_results(build_harness, seed):
    rng, harness, expected = random.Random(seed), build_harness(None, SMALL_LIMITS), TenantUsage()
    for index in range(60):
        harness.program_id = f"p{index}"
        harness.submit("call", token_count=rng.randint(1, 500))
        [dispatch] = harness.host.take_commands(Dispatch)
        report = build_finished(dispatch, service_us=rng.randint(1, 9000), text="word" * index)
        if rng.random() < 0.3:  # The owner receives the report and stops before its commit.
            frame = ReportFrame(0, "host", harness.host.generation, harness.host.sent_count, 0, [])
            frame.reports.append(report)
            harness.shard.handle_frame(frame, harness.now)
        else:
            harness.host.report(report)
        harness.fail_over()
        harness.host.attach(report)
        expected.call_count += 1
        expected.prompt_tokens += dispatch.prompt_tokens
        expected.output_tokens += index
        expected.service_us += report.service_us
        harness.send(rng.choice([calls.FinishProgram, calls.DeleteProgram]))
        harness.advance(rng.choice([0, 0, 3]), harness.host)
        assert sum_usage(harness.get_usage_records()) == {"t": expected}


def test_cancelled_call_counts_only_if_it_has_output(harness):
    for call_id, text in (("silent", ""), ("started", "abcdefgh")):
        harness.submit(call_id)
        [dispatch] = harness.host.take_commands(Dispatch)
        harness.host.report(Progress(0, dispatch.attempt_id, 0, 0, len(text) // 4, 0, text))
        harness.send(calls.CancelCall, call_id)
        harness.host.report(build_finished(dispatch, "aborted", service_us=len(text), text=text))
    assert sum_usage(harness.get_usage_records()) == {"t": TenantUsage(1, 100, 0, 2, 8)}


def test_merged_totals_count_once_and_are_durable(build_harness):
    harness = build_harness(log_limits=SMALL_LIMITS)
    harness.submit("call")
    harness.host.complete_next()
    latest = [UsageRecord(7, "t", TenantUsage(5, 50, 5, 5, 500), "former")]
    earlier = [UsageRecord(7, "t", TenantUsage(4, 40, 4, 4, 400), "former")]
    for records in (latest, earlier, latest):
        harness.get_usage_records(MergeUsage, records)
    harness.advance(8, harness.host)
    harness.restart()
    assert sum_usage(harness.get_usage_records() + latest) == {"t": TenantUsage(6, 150, 5, 6, 1500)}
    assert latest[0] in harness.get_usage_records()


def test_work_after_a_recovery_adds_to_the_later_totals_of_an_heir(harness):
    harness.submit("before")
    harness.host.complete_next()
    [record] = harness.get_usage_records()
    inherited = UsageRecord(record.origin, "t", TenantUsage(call_count=100))
    for origin in (1000, 2000):
        arguments = {"usage_origin": origin, "recovery_version": 1}
        harness.shard = harness.acquire_shard(harness.shard.epoch, **arguments)
        harness.host.attach()
        harness.submit(f"after-{origin}")
        harness.complete_all()
    records = harness.get_usage_records()
    assert sum_usage([*records, inherited])["t"].call_count == 102
    assert [item.origin for item in records] == [record.origin, 1000]


def test_cancelled_call_counts_the_prompt_tokens_without_prefill_as_cached(harness):
    harness.submit("c0", token_count=100)
    [dispatch] = harness.host.take_commands(Dispatch)
    harness.host.report(Progress(0, dispatch.attempt_id, 10, 2, 2, 0, "abcdefgh"))
    assert harness.send(calls.CancelCall, "c0")[0].call.cached_tokens == 98
    assert sum_usage(harness.get_usage_records())["t"].cached_tokens == 98


def test_call_that_is_cancelled_on_a_server_counts_the_estimated_cached_tokens(harness):
    harness.submit("c0", token_count=100)
    [dispatch] = harness.host.take_commands(Dispatch)
    work = (0, dispatch.attempt_id, 0, 0, 2)
    harness.host.report(Progress(*work, 0, "", output_tokens=2, cached_tokens=98))
    assert harness.send(calls.CancelCall, "c0")[0].call.cached_tokens == 98
    assert sum_usage(harness.get_usage_records())["t"].cached_tokens == 98


def test_cancelled_stream_is_billed_by_the_servers_count_of_its_prompt(build_harness):
    harness = build_harness(spec_fields={"is_server": True})
    harness.submit("c0", token_count=150, wait=calls.Wait.STREAM)
    [dispatch] = harness.host.take_commands(Dispatch)
    progress = Progress(0, dispatch.attempt_id, 10, 0, 5, 0, "", output_tokens=5, prompt_tokens=630)
    harness.host.report(progress)
    harness.send(calls.CancelCall, "c0")
    [record] = harness.get_usage_records()
    assert (record.usage.prompt_tokens, harness.get_call("c0").prompt_tokens) == (630, 630)


def test_pages_cover_all_records_through_a_takeover(harness, monkeypatch):
    monkeypatch.setattr("plas.scheduler.state.usage.PAGE_LENGTH", 2)
    records = [UsageRecord(7, f"t{index}", TenantUsage(index), "m") for index in range(7)]
    for _ in range(2):
        harness.get_usage_records(MergeUsage, records)
    request, paged = GetUsageHistory(0, 0, cursor=FIRST_USAGE_CURSOR), []
    while request.cursor is not None:
        page = harness.shard._usage.build_reply(request)
        if not paged:
            harness.restart()
        paged, request.cursor = paged + page.records, page.next_cursor
    assert len(paged) == 9 and sum_usage(paged) == sum_usage(records)


def test_call_counts_equal_the_sum_of_all_tenants(harness):
    records = [UsageRecord(7, f"t{index}", TenantUsage(index), "m") for index in range(3)]
    for index in range(3):
        harness.get_usage_records(MergeUsage, records)
        harness.submit(f"c{index}")
        harness.host.complete_next()
        totals = harness.get_usage_records(GetUsageHistory, None, None, True, True)
        assert sorted(item.usage.call_count for item in totals) == [index + 1, 3]
        if index == 1:
            harness.restart()
