"""The load that admission reserves for the growth of admitted programs."""

import pytest

from plas.scheduler.policies.plas.admission import QueueLoad

PROGRAM_COUNT = 1000
ENGINE_COUNT = 16
BRANCH_PREFILL_US = 336_000


def compute_reserve(growing_count, branch_count):
    load = QueueLoad(drain_time_s=120)
    for _ in range(PROGRAM_COUNT):
        load.add_admission(2000)
        load.add_ended_first_call()
    for _ in range(growing_count):
        for scheduled_count in range(1, branch_count + 1):
            load.add_follow_up(BRANCH_PREFILL_US, scheduled_count, ENGINE_COUNT)
    return load.compute_growth(PROGRAM_COUNT, total_speed=ENGINE_COUNT)


@pytest.mark.parametrize("branch_count", [8, 64])
def test_reserve_follows_the_share_of_programs_that_grow(branch_count):
    assert compute_reserve(1, branch_count) < 0.25
    assert compute_reserve(PROGRAM_COUNT // 10, branch_count) > 1
