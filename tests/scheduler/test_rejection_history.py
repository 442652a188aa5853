"""The dashboard's rejections, merged from real shards across takeovers and gateway restarts."""

import random
from collections import Counter

import msgspec
import pytest
from msgspec.structs import replace

from plas.gateway.operations import rejections
from plas.gateway.operations.rejections import RejectionHistory
from plas.gateway.operations.shard_states import ObservedShard
from plas.protocol.slots import CellEntry, Resize, build_initial_map
from plas.protocol.statistics import (
    MAX_TRACKED_TENANTS,
    REJECTION_WINDOW_S,
    ShardStats,
    TenantRejections,
)
from plas.scheduler.core import statistics
from tests.scheduler.test_statistics import read_stats, reject_program

SLOT_MAP = build_initial_map([CellEntry(1)])


@pytest.fixture(autouse=True)
def skip_first_window(harness):
    """A window that contains the shard's start always has a gap."""
    harness.now += REJECTION_WINDOW_S + 1


class Observer:
    """A gateway's history of the harness's shard."""

    def __init__(self, harness):
        self.harness, self.history, self.shards = harness, RejectionHistory(), []

    def fetch_shards(self):
        stats = read_stats(self.harness, rejection_cursor=self.history.get_cursor((0, 0)))
        stats = msgspec.msgpack.decode(msgspec.msgpack.encode(stats), type=ShardStats)
        return [ObservedShard(0, 0, "serving", stats)]

    def poll_shard(self):
        self.shards = self.fetch_shards()
        self.history.add_reports(self.shards, self.harness.now)
        return self.history.sum_by_tenant(None, self.harness.now)

    def has_gaps(self):
        return self.history.has_gaps(self.shards, self.harness.now)


def test_rejections_stay_listed_for_thirty_minutes(harness):
    observer = Observer(harness)
    reject_program(harness, "t")
    expected = {"t": TenantRejections(1, {"backlog": 1}, harness.now)}
    assert observer.poll_shard() == expected
    harness.now += 1790
    assert observer.poll_shard() == Observer(harness).poll_shard() == expected
    harness.now += 80
    assert observer.poll_shard() == Observer(harness).poll_shard() == {}
    assert not observer.has_gaps()


def test_a_retry_after_a_takeover_is_not_another_program(harness):
    observer = Observer(harness)
    for request_count in (1, 2):
        reject_program(harness, "t")
        totals = observer.poll_shard()["t"]
        assert (totals.program_count, totals.request_counts) == (1, {"backlog": request_count})
        harness.restart()
    assert observer.has_gaps()
    harness.now += 1801
    observer.poll_shard()
    assert not observer.has_gaps()


def test_a_late_reply_does_not_replace_a_newer_one(harness):
    observer = Observer(harness)
    reject_program(harness, "t")
    late_shards = observer.fetch_shards()
    harness.now += 1
    reject_program(harness, "t")
    expected = observer.poll_shard()
    observer.history.add_reports(late_shards, harness.now)
    assert observer.history.sum_by_tenant({0}, harness.now) == expected


def test_a_resize_marks_the_window_because_a_removed_shard_cannot_report(harness):
    resize = Resize(1, SLOT_MAP.assignment, SLOT_MAP.cells)
    harness.shard.statistics.observe_slot_map(replace(SLOT_MAP, resize=resize), harness.now)
    for has_gaps in (True, False):
        observer = Observer(harness)
        observer.poll_shard()
        assert observer.has_gaps() == has_gaps
        harness.now += 1801


def test_an_unreachable_shard_marks_the_window(harness):
    observer = Observer(harness)
    observer.poll_shard()
    assert not observer.has_gaps()
    observer.shards = [ObservedShard(0, 0, "unreachable", None)]
    observer.history.add_reports(observer.shards, harness.now)
    assert observer.has_gaps()


def test_another_cell_has_none_of_the_rejections(harness):
    observer = Observer(harness)
    reject_program(harness, "t")
    assert list(observer.poll_shard()) == ["t"]
    assert observer.history.sum_by_tenant({1}, harness.now) == {}


def test_a_flood_of_tenants_is_counted_in_a_bounded_table(harness):
    for index in range(5000):
        reject_program(harness, f"t{index}")
    tenants = Observer(harness).poll_shard()
    assert len(tenants) == len(read_stats(harness).activity.rejected_tenants)
    assert len(tenants) == MAX_TRACKED_TENANTS + 1
    assert sum(totals.program_count for totals in tenants.values()) == 5000


@pytest.mark.parametrize("is_gateway_full", [False, True])
def test_programs_beyond_a_memory_limit_mark_the_window(harness, monkeypatch, is_gateway_full):
    if is_gateway_full:
        monkeypatch.setattr(rejections, "MAX_PROGRAMS", 2)
    else:
        harness.shard.statistics.rejection_log = statistics.RejectionLog(2)
    observer = Observer(harness)
    for tenant in "abc":
        reject_program(harness, tenant)
    assert sum(totals.program_count for totals in observer.poll_shard().values()) == 2
    assert observer.has_gaps()


@pytest.mark.parametrize("seed", range(20))
def test_counts_are_exact_or_are_marked_lower_bounds(harness, seed):
    generator, observer, request_counts = random.Random(seed), Observer(harness), Counter()
    for _ in range(100):
        harness.now += generator.choice((0, 1, 15))
        [action] = generator.choices(("reject", "poll", "restart", "take_over"), (60, 30, 9, 1))
        if action == "reject":
            reject_program(harness, tenant := generator.choice("abcdef"))
            request_counts[tenant] += 1
        elif action == "restart":
            observer = Observer(harness)
        elif action == "take_over":
            harness.restart()
        else:
            totals = observer.poll_shard()
            counts = Counter({name: row.request_counts["backlog"] for name, row in totals.items()})
            assert all(row.program_count == 1 for row in totals.values())
            assert counts == request_counts or (observer.has_gaps() and counts <= request_counts)
