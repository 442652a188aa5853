"""The retention of a program that has parts in several models."""

import time
from itertools import count

import pytest

from tests.models.fleet import build_messages
from tests.models.test_rollouts import submit_call

EXPIRY_TIMEOUT_S = 120
OPTIONS = ("--retention-s", 10)


def get_part_status(fleet, program_id):
    return fleet.http.get(f"/v1/programs/{program_id}?model=large").status_code


def wait_for_expiry(fleet, program_id, on_poll=lambda: None):
    deadline = time.monotonic() + EXPIRY_TIMEOUT_S
    while get_part_status(fleet, program_id) != 410:
        if time.monotonic() > deadline:
            raise TimeoutError(f"program {program_id!r} has not expired")
        on_poll()
        time.sleep(0.2)


def wait_for_retention_period(fleet, on_poll=lambda: None):
    """Wait for two consecutive expiries, since shards do not scan at the same time."""
    for program_id in ("idle-1", "idle-2"):
        submit_call(fleet, program_id, "first", "large").raise_for_status()
        wait_for_expiry(fleet, program_id, on_poll)


def start_unawaited_call(fleet):
    fleet.servers["small"].token_limit = 1
    body = {"model": "small", "messages": build_messages(), "max_tokens": 5}
    fleet.http.put("/v1/programs/p/calls/long?wait_s=0", json=body).raise_for_status()


def test_parts_are_retained_until_their_programs_are_idle_in_all_models(fleet):
    fleet.start(options=OPTIONS)
    program_ids, call_indexes = ("native", "chat"), count()

    def call_small_model():
        submit_call(fleet, "native", f"c{next(call_indexes)}", "small").raise_for_status()
        fleet.send_chat("small", headers={"X-Program-Id": "chat"}).raise_for_status()

    for program_id in program_ids:
        submit_call(fleet, program_id, "first", "large").raise_for_status()
    wait_for_retention_period(fleet, call_small_model)
    assert get_part_status(fleet, "chat") == 200
    assert submit_call(fleet, "native", "last", "large", parent="first").status_code == 200
    for program_id in program_ids:
        wait_for_expiry(fleet, program_id)


@pytest.mark.parametrize(
    "has_restart",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="no gateway knows of the open call"
            ),
        ),
    ],
)
def test_part_is_retained_during_an_unawaited_call_of_another_model(fleet, has_restart):
    fleet.start(options=OPTIONS)
    submit_call(fleet, "p", "first", "large").raise_for_status()
    start_unawaited_call(fleet)
    if has_restart:
        fleet.start(options=OPTIONS)
    wait_for_retention_period(fleet)
    fleet.servers["small"].token_limit = None
    assert get_part_status(fleet, "p") == 200
