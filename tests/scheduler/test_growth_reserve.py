"""The load that admission reserves for the growth of admitted programs."""

import pytest

from tests.scheduler.policy_harness import Fleet
from tests.scheduler.test_plas_policy import build_report

PROGRAM_COUNT = 300


@pytest.mark.parametrize(
    ("growing_count", "round_count", "is_refused"), [(1, 1, False), (1, 30, False), (30, 1, True)]
)
def test_reserve_follows_the_share_of_programs_that_grow(growing_count, round_count, is_refused):
    fleet, parents = Fleet("plas", 2), []
    for index in range(PROGRAM_COUNT):
        assert fleet.policy.check_admission("t", 100, 0) is None
        parents.append(fleet.submit_call(f"p{index}", 100))
        fleet.finish_call(parents[-1], build_report(1000))
    for parent in parents[:growing_count] * round_count:
        branches = [fleet.submit_call(parent.program.program_id, 20_000, parent) for _ in range(8)]
        for call in branches:
            fleet.finish_call(call)
    assert (fleet.policy.check_admission("t", 100, 0) is not None) == is_refused
