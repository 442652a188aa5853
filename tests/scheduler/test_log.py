"""Compaction bounds the log, and keeps everything that a program still needs."""

import math
import random
from itertools import count

import pytest

from plas.protocol import calls
from plas.protocol.engines import Dispatch
from plas.scheduler.core import submission
from plas.scheduler.log import compaction
from plas.scheduler.log import writer as log
from plas.scheduler.log.compaction import (
    ENTRY_SHARE,
    MAX_COMPACTED_BYTES_PER_COMMIT,
    PURGE_DURATION_S,
    Compaction,
    LogLimits,
)
from plas.scheduler.state import commits, reads
from plas.store.sqlite import reads as sqlite
from tests.scheduler.shard_harness import build_finished

SMALL_LIMITS = LogLimits(
    retained_s=5.0, retained_bytes=6000, compaction_interval_s=1.0, compaction_interval_bytes=500
)


@pytest.mark.parametrize("seed", range(10))
def test_prompts_and_results_survive_compactions_and_takeovers(build_harness, monkeypatch, seed):
    monkeypatch.setattr(compaction, "MIN_BYTES_PER_S", 1000)  # A compaction takes many commits.
    if seed % 2:  # So does the archiving of one program.
        monkeypatch.setattr(log, "MAX_COMPACTED_PROMPT_BYTES", 1500)
        monkeypatch.setattr(log, "MAX_EVICTED_BYTES", 1500)
    rng = random.Random(seed)
    harness = build_harness(log_limits=SMALL_LIMITS, idle_timeout_s=8.0)
    program_ids = (f"p{number}" for number in count())
    call_ids = {next(program_ids): [] for _ in range(6)}
    for step in range(250):
        harness.program_id = rng.choice(list(call_ids))
        chain = call_ids[harness.program_id]
        harness.submit(f"call-{step}", parent=chain[-1] if chain else None)
        chain.append(f"call-{step}")
        harness.advance(rng.choice([0, 0, 0, 0.25, 3]), harness.host)
        if rng.random() < 0.05:
            harness.restart()
        [prompt] = harness.send(calls.GetPrompt, chain[-1])
        assert [part.content.decode() for part in prompt.parts] == chain
        assert [part.output.text for part in prompt.parts[:-1]] == chain[:-1]
        [dispatch] = harness.host.take_commands(Dispatch)
        harness.host.report(build_finished(dispatch, text=chain[-1]))
        [page] = harness.send(calls.GetResults, 0, 1000)
        assert [call.text for call in page.calls] == chain
        if rng.random() < 0.05:
            harness.send(rng.choice([calls.FinishProgram, calls.DeleteProgram]))
            del call_ids[harness.program_id]
            call_ids[next(program_ids)] = []
    assert harness.database.acquire_shard(0, harness.shard.epoch, 1).log_start > 500


@pytest.mark.parametrize("age_s", [0, 10])
def test_prompt_leaves_the_store_in_bounded_time_despite_takeovers(build_harness, age_s):
    harness = build_harness(log_limits=SMALL_LIMITS)
    harness.submit("a", content=b"private text")
    harness.host.complete_next()
    harness.advance(age_s, harness.host)
    assert harness.is_stored(b"private text")
    harness.send(calls.FinishProgram)
    for _ in range(16):
        harness.advance(0.5, harness.host)
        harness.restart()
    assert not harness.is_stored(b"private text")


def test_replayed_bytes_do_not_grow_with_finished_programs(build_harness):
    """The log lists each compaction within `retained_bytes`, so that limit is scaled down too."""
    limits = LogLimits(compaction_interval_bytes=2000, retained_bytes=20_000)
    harness, sizes = build_harness(log_limits=limits), []
    query = "SELECT sum(length(record)) FROM log JOIN shards ON number >= replay_start"
    for number in range(1000):
        harness.program_id = f"p{number:03}"
        harness.submit("a")
        harness.host.complete_next()
        if number >= 10:
            harness.send(calls.FinishProgram)
        sizes += harness.database._execute(query).fetchone()
    records = harness.database.acquire_shard(0, harness.shard.epoch, 1).records
    assert sum(map(len, records)) == sizes[-1]
    assert max(sizes[100:]) < min(1.1 * max(sizes[100:200]), 18_000)
    assert len(harness.acquire_shard(harness.shard.epoch + 1).programs.live) == 10


@pytest.mark.parametrize("entry_bytes_per_s", [50_000, 500_000, 5_000_000])
def test_snapshots_take_the_same_share_of_the_entries_at_any_rate(entry_bytes_per_s):
    compaction = Compaction(LogLimits(compaction_interval_s=math.inf), 1, 1, [], 0, 0.0)
    keys, entry_bytes, snapshot_bytes = ["program"] * 2000, 10_000, 0
    for number in range(1, 10_001):
        now = number * entry_bytes / entry_bytes_per_s
        compaction.start_if_due(number, keys, now)
        compaction.add_credit(entry_bytes, 0, now)
        while compaction.get_next_key() is not None:
            compaction.complete_key(1000)
            snapshot_bytes += 1000
    assert snapshot_bytes / (number * entry_bytes) == pytest.approx(ENTRY_SHARE, rel=0.05)


def run_compactions(compaction, duration_s, prompt_bytes_per_s=0):
    """Yield the time, the number and the log bytes of each commit, with 100 MB of programs."""
    keys, now, number = ["program"] * 2000, 0.0, 0
    while (now := now + 0.02) < duration_s:
        if prompt_bytes_per_s or compaction.needs_commit(now):
            number += 1
            compaction.start_purge_if_due(now)
            compaction.start_if_due(number, keys, now)
            compaction.add_credit(100, size_bytes := int(0.02 * prompt_bytes_per_s), now)
            while compaction.get_next_key() is not None:
                compaction.complete_key(50_000)
                size_bytes += 50_000
            yield now, number, size_bytes


@pytest.mark.parametrize("prompt_bytes_per_s", [3_000_000, 30_000_000])
def test_prompts_do_not_outrun_the_compaction_of_idle_programs(prompt_bytes_per_s):
    compaction, totals = Compaction(LogLimits(), 1, 1, [], 0, 0.0), [0]
    for _, _, size_bytes in run_compactions(compaction, 2000, prompt_bytes_per_s):
        totals.append(totals[-1] + size_bytes)
        assert totals[-1] - totals[compaction.log_start - 1] < 2 * LogLimits().retained_bytes


def test_purge_has_a_deadline_and_small_commits():
    compaction, purged_at = Compaction(LogLimits(), 1, 1, [], 0, 0.0), math.inf
    for now, number, size_bytes in run_compactions(compaction, 100):
        assert size_bytes < 2 * MAX_COMPACTED_BYTES_PER_COMMIT
        if now > 10 and not compaction.purge_number:
            compaction.purge_number = number + 1
        if 0 < compaction.purge_number <= compaction.log_start:
            purged_at = min(purged_at, now)
    assert 10 + PURGE_DURATION_S < purged_at < 12 + 2 * PURGE_DURATION_S


def test_compaction_ends_although_takeovers_are_more_frequent(build_harness, monkeypatch):
    monkeypatch.setattr(compaction, "MIN_BYTES_PER_S", 1000)
    harness = build_harness(log_limits=SMALL_LIMITS)
    for index in range(40):
        harness.program_id = f"p{index}"
        harness.submit("a", content=b"text")
        harness.host.complete_next()
    batches = harness.record_batches()
    for _ in range(40):
        harness.advance(1, harness.host)
        harness.restart()
    assert batches[-1].log_start > batches[0].number
    assert len(harness.shard.programs.live) == 40
    harness.submit("b", parent="a")
    assert [part.content for part in harness.send(calls.GetPrompt, "b")[0].parts] == [b"text", b"b"]


@pytest.mark.parametrize("settings", [{"idle_timeout_s": 1.0}, {"log_limits": SMALL_LIMITS}])
def test_one_commit_archives_a_limited_amount(build_harness, monkeypatch, settings):
    monkeypatch.setattr(log, "MAX_COMPACTED_PROMPT_BYTES", 10_000)
    monkeypatch.setattr(log, "MAX_EVICTED_BYTES", 10_000)
    harness = build_harness(**settings)
    for index in range(100):
        harness.program_id = f"p{index % 4}"
        harness.submit(f"call-{index}")
        harness.host.complete_next()
    harness.restart()
    batches = harness.record_batches()
    harness.advance(15, harness.host)
    assert max(len(batch.archived_prompts) for batch in batches) == 10
    assert harness.database._execute("SELECT count(*) FROM archived_prompts").fetchone() == (100,)
    assert len(harness.shard.programs.live) == (0 if "idle_timeout_s" in settings else 4)


def test_full_program_takes_no_new_call(harness, monkeypatch):
    monkeypatch.setattr(submission, "MAX_HISTORY_BYTES", 1)
    harness.submit("a")
    harness.host.complete_next()
    for _ in range(2):
        assert harness.submit("b")[0].code == "program_too_large"
        assert harness.submit("a")[0].call.status == "completed"
        harness.restart()


def end_two_programs_with_capacity_for_one(harness, monkeypatch, request_type):
    for harness.program_id in "ab":
        harness.submit("call")
        harness.host.complete_next()
    history_bytes = max(program.history_bytes for program in harness.shard.programs.live.values())
    monkeypatch.setattr(commits, "MAX_SNAPSHOT_BYTES_PER_COMMIT", history_bytes)
    for request_id, program_id in enumerate("ab", 100):
        harness.shard.handle_request(0, request_type(request_id, 0, "t", program_id), harness.now)
    harness.commit()


def test_one_commit_deletes_a_limited_amount_of_history(harness, monkeypatch):
    end_two_programs_with_capacity_for_one(harness, monkeypatch, calls.DeleteProgram)
    assert harness.replies[100][0].status == "deleted"
    assert harness.replies[101][0].code == "scheduler_overloaded"
    assert harness.send(calls.DeleteProgram)[0].status == "deleted"


@pytest.mark.parametrize("has_takeover", [False, True])
def test_finished_program_stays_live_until_it_fits_a_commit(harness, monkeypatch, has_takeover):
    end_two_programs_with_capacity_for_one(harness, monkeypatch, calls.FinishProgram)
    assert harness.replies[100][0].status == harness.replies[101][0].status == "finished"
    assert len(harness.shard.programs.live) == 1
    if has_takeover:
        harness.restart()
    else:
        harness.shard.tick(harness.now)
    assert not harness.shard.programs.live
    assert harness.send(calls.GetProgram)[0].status == "finished"


def test_reads_that_the_store_defers_are_repeated(harness, monkeypatch):
    monkeypatch.setattr(sqlite, "MAX_READ_BYTES", 1)
    for harness.program_id in "abc":
        harness.submit("call")
        harness.host.complete_next()
        harness.send(calls.FinishProgram)
    for request_id, program_id in enumerate("abc", 100):
        harness.shard.handle_request(
            0, calls.GetProgram(request_id, 0, "t", program_id), harness.now
        )
    harness.commit()
    assert [harness.replies[n][0].status for n in (100, 101, 102)] == ["finished"] * 3
    harness.shard.expire_programs(retention_s=-1)
    harness.commit()
    for harness.program_id in "abc":
        assert harness.send(calls.GetProgram)[0].code == "program_deleted"
    assert harness.database._execute("SELECT * FROM results").fetchall() == []


@pytest.mark.parametrize("limiting_module", [sqlite, reads])
def test_tenants_share_the_reads_of_commits_in_a_round_robin(harness, monkeypatch, limiting_module):
    for harness.program_id in "abcd":
        harness.submit("call")
        harness.host.complete_next()
        harness.send(calls.FinishProgram)
    monkeypatch.setattr(limiting_module, "MAX_READ_BYTES", 1)
    harness.replies.clear()
    for request_id, key in enumerate(zip("ttttu", "abcda", strict=True)):
        harness.shard.handle_request(0, calls.GetProgram(request_id, 0, *key), harness.now)
    harness.commit()
    assert list(harness.replies) == [0, 4, 1, 2, 3]
