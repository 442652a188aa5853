"""A program outlives the deletion of its part in one model."""

import pytest

from tests.models.fleet import ALIASES
from tests.models.test_rollouts import RETIRED, submit_call

ROLLED_BACK = '[models.large]\naliases = ["agent"]\n[models.small]\nretired = true'


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a tombstone admits no call")
def test_program_continues_after_a_rollback_to_its_deleted_part(fleet):
    fleet.start(ALIASES)
    submit_call(fleet, "p", "c0").raise_for_status()
    fleet.reload(RETIRED).check_returncode()
    submit_call(fleet, "p", "c1").raise_for_status()
    fleet.http.delete("/v1/programs/p?model=large").raise_for_status()
    fleet.reload(ROLLED_BACK).check_returncode()
    assert submit_call(fleet, "p", "c2").status_code != 410
