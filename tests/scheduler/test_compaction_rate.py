"""Idle programs delay neither a purge nor the compaction of a full log."""

import pytest

from plas.protocol import calls
from plas.scheduler.log import compaction
from plas.scheduler.log.compaction import LogLimits
from tests.scheduler.test_log_purge import run_program

PURGE_DURATION_S = 130


def create_idle_programs(harness, monkeypatch, count):
    """Scale the compaction's rate down so that each program stands for about 1 MB of history."""
    monkeypatch.setattr(compaction, "MIN_BYTES_PER_S", 64)
    monkeypatch.setattr(compaction, "MAX_CREDIT_BYTES", 256)
    for index in range(count):
        run_program(harness, f"idle{index}")


@pytest.mark.parametrize("count", [1, 100])
def test_deleted_text_leaves_the_log_within_two_minutes(harness, monkeypatch, count):
    create_idle_programs(harness, monkeypatch, count)
    run_program(harness, "deleted")
    harness.send(calls.DeleteProgram)
    harness.advance(PURGE_DURATION_S, harness.host)
    assert not harness.is_stored(b"text of deleted")


@pytest.mark.parametrize("count", [1, 200])
def test_log_stays_within_twice_its_size_limit(build_harness, monkeypatch, count):
    limits = LogLimits(retained_bytes=100_000, compaction_interval_bytes=1000)
    harness, content = build_harness(log_limits=limits), b"x" * 10_000
    create_idle_programs(harness, monkeypatch, count)
    batches = harness.record_batches()
    max_log_bytes = 0
    for harness.program_id in map(str, range(100)):
        harness.submit("c0", content=content)
        harness.host.complete_next()
        harness.send(calls.FinishProgram)
        retained = [batch for batch in batches if batch.number >= batches[-1].log_start]
        max_log_bytes = max(max_log_bytes, sum(len(batch.prompts) for batch in retained))
    assert max_log_bytes <= 2 * limits.retained_bytes
