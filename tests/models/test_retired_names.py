"""Which parts of a program a request reaches under the name of a model that has been retired."""

import pytest

from plas.client import ApiError
from tests.models.fleet import ALIASES
from tests.models.test_rollouts import RETIRED_NAME_AS_ALIAS, get_error_code, submit_call
from tests.models.test_routing import build_call


def test_part_from_before_the_model_table_is_deleted_only_if_it_has_used_the_name(fleet):
    fleet.start(names=[], options=("--engines", 2, "--server-model", "small"))
    for program_id in ("kept", "continued"):
        submit_call(fleet, program_id, "first", "small").raise_for_status()
    assert fleet.reload("[models.small]\n[models.large]").returncode == 0
    for program_id in ("kept", "continued"):
        submit_call(fleet, program_id, "old", "large").raise_for_status()
    assert fleet.reload(RETIRED_NAME_AS_ALIAS).returncode == 0
    submit_call(fleet, "continued", "new", "large").raise_for_status()
    assert get_error_code(fleet.http.delete("/v1/programs/kept?model=large")) == "model_required"
    submit_call(fleet, "kept", "new", "small").raise_for_status()
    for program_id, status in (("kept", 200), ("continued", 410)):
        path = f"/v1/programs/{program_id}"
        fleet.http.delete(f"{path}?model=large").raise_for_status()
        assert fleet.http.get(f"{path}/calls/first?model=small").status_code == status


def test_part_that_began_without_a_model_makes_the_retired_name_ambiguous(fleet):
    fleet.start(ALIASES)
    submit_call(fleet, "p", "old", "large").raise_for_status()
    assert fleet.reload(RETIRED_NAME_AS_ALIAS).returncode == 0
    submit_call(fleet, "p", "new", None).raise_for_status()
    for method, path in (("POST", "/finish"), ("DELETE", "")):
        response = fleet.http.request(method, f"/v1/programs/p{path}?model=large")
        assert (response.status_code, get_error_code(response)) == (400, "model_required")
    assert fleet.http.get("/v1/programs/p").json()["call_count"] == 2
    fleet.http.delete("/v1/programs/p?model=small").raise_for_status()
    fleet.http.delete("/v1/programs/p?model=large").raise_for_status()


def test_name_reaches_the_continued_part_after_a_rollback(fleet):
    fleet.start(ALIASES)
    for program_id in ("p", "separate"):
        submit_call(fleet, program_id, "old", "large").raise_for_status()
    submit_call(fleet, "separate", "old", "small").raise_for_status()
    assert fleet.reload(RETIRED_NAME_AS_ALIAS).returncode == 0
    submit_call(fleet, "p", "new", "large").raise_for_status()
    assert fleet.reload(ALIASES).returncode == 0
    assert fleet.http.get("/v1/programs/p/calls/new?model=large").status_code == 200
    assert fleet.http.get("/v1/programs/separate/calls/old?model=large").json()["model"] == "large"
    for program_id in ("p", "separate"):
        fleet.http.delete(f"/v1/programs/{program_id}?model=large").raise_for_status()
    assert fleet.http.get("/v1/programs/p/calls/new?model=small").status_code == 410
    assert fleet.http.get("/v1/programs/separate/calls/old?model=small").status_code == 200


def test_results_of_the_retired_part_can_be_listed_after_the_program_has_continued(fleet):
    fleet.start(ALIASES)
    submit_call(fleet, "p", "old", "large").raise_for_status()
    assert fleet.reload(RETIRED_NAME_AS_ALIAS).returncode == 0
    submit_call(fleet, "p", "new", None).raise_for_status()
    assert fleet.http.get("/v1/programs/p/results?model=large").status_code == 200


def test_sdk_ignores_a_rejected_submission_without_a_model(fleet):
    fleet.start(ALIASES)
    with pytest.raises(ApiError, match="model_not_found"):
        fleet.client.submit_call("p", "c", build_call(None))
    fleet.client.submit_call("p", "c", build_call("large"))
    submit_call(fleet, "p", "c", "small").raise_for_status()
    assert fleet.client.wait_for_call("p", "c").model == "large"


def test_results_can_be_listed_after_the_rollback_of_a_retirement(fleet):
    fleet.start(ALIASES)
    submit_call(fleet, "p", "old", "large").raise_for_status()
    assert fleet.reload(RETIRED_NAME_AS_ALIAS).returncode == 0
    submit_call(fleet, "p", "new", "large").raise_for_status()
    assert fleet.reload(ALIASES).returncode == 0
    assert fleet.http.get("/v1/programs/p/results?model=large").status_code == 200


def test_name_of_a_model_selects_its_own_calls_and_results_first(fleet):
    fleet.start(ALIASES)
    for model in ("large", "small"):
        submit_call(fleet, "p", "c", model).raise_for_status()
    for settings in (RETIRED_NAME_AS_ALIAS, ALIASES):
        assert fleet.reload(settings).returncode == 0
        for program_id in ("p", "later"):
            submit_call(fleet, program_id, "new", "large").raise_for_status()
        for model in ("large", "small"):
            for method, path in (("GET", ""), ("POST", "/cancel")):
                response = fleet.http.request(method, f"/v1/programs/p/calls/c{path}?model={model}")
                assert response.json()["model"] == model
        for program_id, model, expected in (
            ("p", "large", ["c"]),
            ("p", "small", ["c", "new"]),
            ("later", "large", ["new"]),
        ):
            page = fleet.http.get(f"/v1/programs/{program_id}/results?model={model}").json()
            assert [call["call_id"] for call in page["results"]] == expected


def test_end_of_the_retired_part_is_not_reported_as_the_end_of_the_results(fleet):
    fleet.start(ALIASES)
    for program_id in ("continued", "ended"):
        submit_call(fleet, program_id, "old", "large").raise_for_status()
    assert fleet.reload(RETIRED_NAME_AS_ALIAS).returncode == 0
    submit_call(fleet, "continued", "new", "large").raise_for_status()
    submit_call(fleet, "ended", "other", "small").raise_for_status()
    path = "/v1/programs/{}/results?model=large&after=1"
    assert fleet.http.get(path.format("ended")).json()["results"] == []
    response = fleet.http.get(path.format("continued"))
    assert response.status_code == 400 and get_error_code(response) == "model_required"


def test_call_id_of_a_retired_part_does_not_name_the_call_of_another_model(fleet):
    def send_request(method, path, model):
        return fleet.http.request(method, f"/v1/programs/{path}?model={model}")

    fleet.start(ALIASES)
    for program_id, name in (("kept", "agent"), ("large", "large"), ("agent", "agent")):
        for model in (name, "small"):
            submit_call(fleet, program_id, "c", model).raise_for_status()
    settings = '[models.large]\nretired = true\n[models.small]\naliases = ["agent", "large"]\n'
    assert fleet.reload(settings).returncode == 0
    submit_call(fleet, "agent", "next", "agent").raise_for_status()
    for name in ("large", "agent"):
        send_request("DELETE", name, "large").raise_for_status()
        for method, path in (("GET", ""), ("POST", "/cancel")):
            assert send_request(method, f"{name}/calls/c{path}", name).status_code == 410
    assert send_request("GET", "agent/calls/next", "agent").status_code == 200
    assert send_request("GET", "kept/calls/c", "large").json()["model"] == "large"


def test_shared_call_id_can_be_read_if_only_the_successor_has_used_the_retired_name(fleet):
    fleet.start(ALIASES)
    for model in ("agent", "small"):
        submit_call(fleet, "p", "c", model).raise_for_status()
    fleet.reload(RETIRED_NAME_AS_ALIAS).check_returncode()
    submit_call(fleet, "p", "next", "large").raise_for_status()
    assert fleet.http.get("/v1/programs/p/calls/c?model=large").json().get("model") == "large"
