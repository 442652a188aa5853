"""Usage by day is exact across takeovers, compactions, merges and wrong clocks, and bounded."""

import random
from collections import Counter

import pytest

from plas.protocol.usage import (
    DAY_S,
    STORED_DAY_COUNT,
    GetUsageHistory,
    MergeUsage,
    TenantUsage,
    UsageRecord,
)
from tests.scheduler.test_log import SMALL_LIMITS


def set_day(harness, day):
    """Fail over to an owner whose clock has `day`."""
    harness.now = day * DAY_S + 1000.0
    harness.restart()


def run_call(harness, program_id, token_count):
    harness.program_id = program_id
    harness.submit("call", token_count=token_count)
    harness.host.complete_next()


def get_tokens_by_day(harness):
    token_counts = Counter()
    for record in harness.get_usage_records(GetUsageHistory):
        for day, usage in record.list_days():
            token_counts[day] += usage.prompt_tokens
    return token_counts


@pytest.mark.parametrize("seed", range(5))
def test_days_equal_the_sums_of_their_calls(build_harness, seed):
    rng, harness, expected = random.Random(seed), build_harness(None, SMALL_LIMITS), Counter()
    day = 20_000
    set_day(harness, day)
    for index in range(60):
        if rng.random() < 0.4:
            set_day(harness, day := day + rng.choice([0, 0, 1, 1, 5, -1, 400, -400]))
        run_call(harness, f"p{index}", token_count := rng.randint(1, 500))
        expected[day] += token_count
        harness.advance(rng.choice([0, 0, 3]), harness.host)
        assert get_tokens_by_day(harness) == expected


def test_owner_starts_a_day_at_midnight(harness):
    harness.now = 20_001 * DAY_S - 1.0
    harness.restart()
    run_call(harness, "before", 10)
    harness.advance(1, harness.host)
    run_call(harness, "after", 20)
    assert get_tokens_by_day(harness) == {20_000: 10, 20_001: 20}


def test_history_is_bounded_and_absent_from_a_calls_commits(harness):
    for day in range(20_000, 20_150):
        set_day(harness, day)
        run_call(harness, f"p{day}", 10)
    assert list(get_tokens_by_day(harness)) == list(range(20_149 - STORED_DAY_COUNT, 20_150))
    [record] = harness.get_usage_records(GetUsageHistory)
    assert record.usage.prompt_tokens == 1500
    harness.advance(5, harness.host)
    batches = harness.record_batches()
    run_call(harness, "last", 10)
    assert not any(record.history in batch.record for batch in batches)
    assert not harness.get_usage_records()[0].history
    assert harness.get_usage_records(GetUsageHistory, "other") == []


def test_merge_keeps_the_days_of_the_latest_version(harness):
    versions = []
    for day_count in (2, 1):
        record = UsageRecord(7, "t", TenantUsage(prompt_tokens=1000), "former")  # Of release 0.4.0.
        for day in range(20_000, 20_000 + day_count):
            record.start_day(day)
            record.usage.prompt_tokens += 5
        versions.append(record)
    for record in (versions[1], versions[0], versions[1]):
        harness.get_usage_records(MergeUsage, [record])
    harness.restart()
    assert get_tokens_by_day(harness) == {20_000: 5, 20_001: 5}
