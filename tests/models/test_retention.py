"""A program has one retention period in all of its models."""

import time

from tests.models.fleet import build_call

EXPIRY_TIMEOUT_S = 120
OPTIONS = ("--retention-s", 5)


def wait_for_expiry(fleet, program_id):
    deadline = time.monotonic() + EXPIRY_TIMEOUT_S
    while fleet.http.get(f"/v1/programs/{program_id}").status_code != 410:
        assert time.monotonic() < deadline, f"program {program_id!r} has not expired"
        time.sleep(0.2)


def test_result_is_retained_during_an_unawaited_call_of_another_model(fleet):
    fleet.start(options=OPTIONS)
    result = fleet.submit_call("p", "first", "large").json()
    fleet.servers["small"].token_limit = 1
    fleet.client.submit_call("p", "long", build_call("small"))
    fleet.start(options=OPTIONS)
    for program_id in ("idle-1", "idle-2"):  # Two expiries span a whole retention period.
        fleet.submit_call(program_id, "first", "large").raise_for_status()
        wait_for_expiry(fleet, program_id)
    assert fleet.submit_call("p", "first", "large").json() == result
    fleet.servers["small"].token_limit = None
    wait_for_expiry(fleet, "p")
