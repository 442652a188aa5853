"""Which parts of a program a request reaches under an alias that has meant several models."""

import pytest

from tests.models.fleet import ALIASES, REPOINTED_ALIASES
from tests.models.test_rollouts import RETIRED, get_error_code, submit_call

HAIKU, SONNET = "claude-haiku-5", "claude-sonnet-5"


def check_alias_selects_one_part(fleet, alias, other_name):
    """Program `p` has a call under each name, with that name as its ID."""

    def send_request(method, path):
        return fleet.http.request(method, f"/v1/programs/p{path}?model={alias}")

    results = send_request("GET", "/results").raise_for_status().json()["results"]
    assert [call["call_id"] for call in results] == [alias]
    for method, path in (("GET", ""), ("POST", "/cancel")):
        assert send_request(method, f"/calls/{alias}{path}").status_code == 200
        assert send_request(method, f"/calls/{other_name}{path}").status_code == 404
    send_request("POST", "/finish").raise_for_status()
    assert get_error_code(submit_call(fleet, "p", "next", alias)) == "program_finished"
    assert [send_request("DELETE", "").status_code for _ in range(2)] == [200, 410]
    for call_id in (other_name, "next"):
        submit_call(fleet, "p", call_id, other_name).raise_for_status()


def test_alias_skips_the_model_that_once_accepted_any_name(fleet):
    fleet.start(names=[], options=("--engines", 2, "--server-model", "large"))
    submit_call(fleet, "earlier", "c", HAIKU).raise_for_status()
    assert fleet.reload(ALIASES).returncode == 0
    for name in (HAIKU, SONNET):
        submit_call(fleet, "p", name, name).raise_for_status()
    check_alias_selects_one_part(fleet, HAIKU, SONNET)
    for program_id, name in (("earlier", SONNET), ("small", "small"), ("large", "large")):
        submit_call(fleet, program_id, "d", name).raise_for_status()
    for program_id, status in (("earlier", 200), ("small", 200), ("large", 404)):
        for method, path in (("GET", "/calls/d"), ("POST", "/calls/d/cancel"), ("DELETE", "")):
            response = fleet.http.request(method, f"/v1/programs/{program_id}{path}?model={HAIKU}")
            assert response.status_code == status


def test_moved_alias_keeps_the_model_in_which_the_program_has_used_it(fleet):
    fleet.start(ALIASES)
    for name in ("agent", "small"):
        submit_call(fleet, "p", name, name).raise_for_status()
    assert fleet.reload(REPOINTED_ALIASES).returncode == 0
    check_alias_selects_one_part(fleet, "agent", "small")


def test_moved_alias_reaches_parts_that_have_not_recorded_it(fleet):
    def get_status(method, path, model="agent"):
        return fleet.http.request(method, f"/v1/programs/{path}?model={model}").status_code

    fleet.start(ALIASES)
    for program_id, name in (("a", "large"), ("a", "small"), ("b", "large"), ("c", "agent")):
        submit_call(fleet, program_id, name, name).raise_for_status()
    assert get_status("GET", "b/calls/large") == 200
    assert fleet.reload(REPOINTED_ALIASES).returncode == 0
    assert get_status("DELETE", "a", "large") == 200
    assert get_status("GET", "a/calls/small") == 200
    assert [get_status("DELETE", "a") for _ in range(2)] == [200, 410]
    assert get_status("DELETE", "b") == 404
    assert [get_status("GET", path) for path in ("b", "b/results", "b/calls/large")] == [200] * 3
    retirement = '[models.large]\nretired = true\n[models.small]\naliases = ["agent"]\n'
    assert fleet.reload(retirement).returncode == 0
    submit_call(fleet, "c", "unnamed", None).raise_for_status()
    assert get_status("GET", "c/calls/unnamed") == 200
    assert get_status("DELETE", "c") == 200
    assert get_status("GET", "c/calls/unnamed", "small") == 410


def test_resubmission_under_a_second_name_keeps_its_model_for_that_name(fleet):
    def get_model(response):
        return response.raise_for_status().json()["model"]

    fleet.start(ALIASES)
    for program_id, name in (("a", "large"), ("finished", "large"), ("c", "agent")):
        submit_call(fleet, program_id, "x", name).raise_for_status()
    fleet.http.post("/v1/programs/finished/finish").raise_for_status()
    for program_id, name in (("a", "agent"), ("finished", "agent"), ("c", "large")):
        assert get_model(submit_call(fleet, program_id, "x", name)) == "large"
    assert get_model(submit_call(fleet, "a", "x", "small")) == "small"
    assert fleet.reload(REPOINTED_ALIASES).returncode == 0
    for program_id in ("a", "finished"):
        path = f"/v1/programs/{program_id}/calls/x?model=agent"
        assert get_model(fleet.http.get(path)) == "large"
        assert get_model(submit_call(fleet, program_id, "x", "agent")) == "large"
    retirement = '[models.large]\nretired = true\n[models.small]\naliases = ["agent", "large"]\n'
    assert fleet.reload(retirement).returncode == 0
    assert get_model(submit_call(fleet, "c", "x", "large")) == "large"


def test_call_that_was_only_read_under_an_alias_is_found_beside_a_part_in_the_new_model(fleet):
    fleet.start(ALIASES)
    for name in ("large", "small"):
        submit_call(fleet, "p", name, name).raise_for_status()
    path = "/v1/programs/p/calls/large?model=agent"
    fleet.http.get(path).raise_for_status()
    fleet.reload(REPOINTED_ALIASES).check_returncode()
    assert fleet.http.get(path).status_code == 200


def test_read_of_a_deleted_call_finds_no_other_models_call_after_a_rollback(fleet):
    fleet.start(ALIASES)
    for name in ("agent", "small"):
        submit_call(fleet, "p", "x", name).raise_for_status()
    fleet.http.delete("/v1/programs/p?model=large").raise_for_status()
    fleet.reload(REPOINTED_ALIASES).check_returncode()
    submit_call(fleet, "p", "y", "agent").raise_for_status()
    fleet.reload(ALIASES).check_returncode()
    assert fleet.http.get("/v1/programs/p/calls/x?model=agent").status_code == 410
    assert fleet.http.post("/v1/programs/p/calls/x/cancel?model=agent").status_code == 410


def test_alias_selects_its_own_call_if_both_parts_have_used_it(fleet):
    fleet.start(ALIASES)
    for call_id, name in (("a", "agent"), ("b", "large"), ("b", "agent"), ("c", "large")):
        submit_call(fleet, "p", call_id, name).raise_for_status()
    submit_call(fleet, "p", "unique", "large").raise_for_status()
    for call_id in "abc":
        submit_call(fleet, "p", call_id, "small", max_tokens=4).raise_for_status()
    fleet.reload(RETIRED).check_returncode()
    assert submit_call(fleet, "p", "next", "agent").json()["model"] == "small"
    assert submit_call(fleet, "p", "unique", "agent").json()["model"] == "large"
    fleet.start(f"{REPOINTED_ALIASES}[models.large]")
    fleet.reload(f"{REPOINTED_ALIASES}[models.large]").check_returncode()
    for call_id in "ab":
        assert submit_call(fleet, "p", call_id, "agent").json().get("model") == "large"
        path = f"/v1/programs/p/calls/{call_id}?model=agent"
        assert fleet.http.get(path).json()["model"] == "large"
    assert get_error_code(fleet.http.get("/v1/programs/p/calls/c?model=agent")) == "model_required"


def test_read_under_a_moved_alias_does_not_change_its_call(fleet):
    fleet.start(ALIASES)
    for name in ("large", "small"):
        submit_call(fleet, "p", "x", name).raise_for_status()
    path = "/v1/programs/p/calls/x?model=agent"
    assert fleet.http.get(path).json()["model"] == "large"
    fleet.reload(REPOINTED_ALIASES).check_returncode()
    assert fleet.http.get(path).status_code == 400


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a read records no model name")
def test_call_that_was_only_read_under_an_alias_is_found_after_a_new_call_under_it(fleet):
    fleet.start(ALIASES)
    submit_call(fleet, "p", "old", "large").raise_for_status()
    path = "/v1/programs/p/calls/old?model=agent"
    fleet.http.get(path).raise_for_status()
    fleet.reload(REPOINTED_ALIASES).check_returncode()
    submit_call(fleet, "p", "new", "agent").raise_for_status()
    assert fleet.http.get(path).status_code == 200


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a served name asks only its model")
def test_call_can_be_read_under_the_name_of_a_model_that_was_added_later(fleet):
    fleet.start(names=["large"])
    submit_call(fleet, "p", "c", "small").raise_for_status()
    fleet.start(ALIASES)
    assert fleet.http.get("/v1/programs/p/calls/c?model=small").status_code == 200


def test_copied_follow_up_of_a_finished_program_is_repeated_under_an_alias(fleet):
    def create_response(call_id, **fields):
        body = {"input": call_id, "max_output_tokens": 16, **fields}
        headers = {"X-Program-Id": "p", "X-Call-Id": call_id}
        return (
            fleet.http.post("/v1/responses", json=body, headers=headers).raise_for_status().json()
        )

    fleet.start(ALIASES)
    fields = {
        "previous_response_id": create_response("a", model="agent")["id"],
        "instructions": "new",
    }
    expected = create_response("b", model="large", **fields)
    fleet.http.post("/v1/programs/p/finish").raise_for_status()
    assert fleet.reload(RETIRED).returncode == 0
    assert create_response("b", model="agent", **fields)["output"] == expected["output"]
