"""The retention of a program that has parts in several models."""

import time

import pytest

from tests.models.test_rollouts import submit_call

EXPIRY_TIMEOUT_S = 90


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each part counts its own idle time")
def test_active_program_keeps_its_part_in_another_served_model(fleet):
    fleet.start(options=("--retention-s", 5))
    submit_call(fleet, "p", "first", "large")
    deadline = time.monotonic() + EXPIRY_TIMEOUT_S
    while time.monotonic() < deadline:
        submit_call(fleet, "p", f"c{time.monotonic_ns()}", "small")
        assert fleet.http.get("/v1/programs/p?model=large").status_code == 200
        time.sleep(0.2)
