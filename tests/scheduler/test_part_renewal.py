"""A gateway's renewal restarts the retention of a program's part."""

import pytest

from plas.protocol import calls
from tests.scheduler.test_retention import RETENTION_S, advance_with_retention


def advance_with_renewals(harness):
    for _ in range(4):
        advance_with_retention(harness, RETENTION_S // 2)
        [reply] = harness.send(calls.GetProgram, renews_retention=True)
    return reply


@pytest.mark.parametrize("is_live", [False, True])
def test_renewed_part_continues_and_expires_after_its_last_renewal(build_harness, is_live):
    harness = build_harness(idle_timeout_s=1000 if is_live else 5)
    harness.submit("c0")
    harness.host.complete_next()
    assert advance_with_renewals(harness).status == "active"
    assert bool(harness.shard.programs.live) == is_live
    harness.restart()
    harness.submit("c1", parent="c0")
    harness.host.complete_next()
    advance_with_renewals(harness)
    advance_with_retention(harness, RETENTION_S - 1)
    assert harness.get_call("c1").status == "completed"
    advance_with_retention(harness, 3)
    assert harness.send(calls.GetCall, "c0")[0].code == "program_deleted"


def test_renewal_neither_creates_a_part_nor_retains_a_finished_one(harness):
    assert advance_with_renewals(harness).code == "program_not_found"
    assert not harness.shard.programs.by_key
    harness.submit("c0")
    harness.host.complete_next()
    harness.send(calls.FinishProgram)
    assert advance_with_renewals(harness).code == "program_deleted"
