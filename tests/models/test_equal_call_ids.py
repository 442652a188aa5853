"""A resubmission finds its own result although another model has the same call ID."""

import pytest

from tests.models.fleet import ALIASES, build_messages
from tests.models.test_rollouts import get_error_code, submit_call


def submit_unnamed_call(fleet, call_id):
    body = {"messages": build_messages(call_id), "max_tokens": 5}
    response = fleet.http.put(f"/v1/programs/p/calls/{call_id}?wait_s=60", json=body)
    return response.raise_for_status().json()


@pytest.mark.parametrize("is_other_part_deleted", [False, True])
def test_resubmission_without_a_model_prefers_the_part_with_such_calls(
    fleet, is_other_part_deleted
):
    fleet.start(ALIASES)
    submit_call(fleet, "p", "first", "large").raise_for_status()
    result = submit_unnamed_call(fleet, "shared")
    submit_call(fleet, "p", "shared", "small").raise_for_status()
    if is_other_part_deleted:
        fleet.http.delete("/v1/programs/p?model=small").raise_for_status()
        assert submit_unnamed_call(fleet, "shared") == result
        return
    assert submit_unnamed_call(fleet, "shared") == result
    result = submit_call(fleet, "p", "unique", "small").raise_for_status().json()
    assert submit_unnamed_call(fleet, "unique") == result
    assert fleet.count_calls_by_model() == {"large": 2, "small": 2}


def test_tombstone_answers_only_for_the_model_names_of_its_part(fleet):
    fleet.start(names=["large"])
    fleet.start(ALIASES)
    for call_id in ("c0", "c1"):
        submit_call(fleet, "p", call_id, "large").raise_for_status()
    result = submit_call(fleet, "p", "c0", "small").raise_for_status().json()
    fleet.http.delete("/v1/programs/p?model=large").raise_for_status()
    assert submit_call(fleet, "p", "c0", "small").json() == result
    submit_call(fleet, "p", "c1", "small").raise_for_status()
    assert get_error_code(submit_call(fleet, "p", "c0", "large")) == "program_deleted"


@pytest.mark.parametrize("other_part", ["retired", "has_unnamed_call", "deleted_with_unnamed_call"])
def test_resubmission_without_a_model_skips_another_part(fleet, other_part):
    fleet.start(ALIASES)
    submit_call(fleet, "p", "first", "large").raise_for_status()
    if submit_unnamed_call(fleet, "shared")["model"] != "large":
        pytest.fail("the call must join the program's only part")
    submit_call(fleet, "p", "shared", "small").raise_for_status()
    named_result = submit_call(fleet, "p", "unique", "small").raise_for_status().json()
    if other_part == "retired":
        fleet.reload("[models.large]\n[models.small]\nretired = true").check_returncode()
    else:
        submit_call(fleet, "p", "parent", "small").raise_for_status()
        submit_call(fleet, "p", "child", None, parent="parent").raise_for_status()
    assert submit_unnamed_call(fleet, "unique") == named_result
    if other_part == "deleted_with_unnamed_call":
        submit_call(fleet, "p", "child", "large").raise_for_status()
        fleet.http.delete("/v1/programs/p?model=small").raise_for_status()
        for call_id in ("child", "unique"):
            assert get_error_code(submit_call(fleet, "p", call_id, None)) == "program_deleted"
    assert submit_unnamed_call(fleet, "shared")["model"] == "large"


def test_resubmission_without_a_model_reaches_a_retired_part_beside_a_deleted_one(fleet):
    fleet.start(ALIASES)
    submit_call(fleet, "p", "first", "large").raise_for_status()
    result = submit_call(fleet, "p", "second", "small").raise_for_status().json()
    fleet.http.delete("/v1/programs/p?model=large").raise_for_status()
    fleet.reload("[models.large]\n[models.small]\nretired = true").check_returncode()
    assert submit_unnamed_call(fleet, "second") == result
    for call_id in ("first", "new"):
        assert get_error_code(submit_call(fleet, "p", call_id, None)) == "program_deleted"
