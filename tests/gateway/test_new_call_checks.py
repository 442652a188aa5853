"""Checks that reject a new native call, but not the resubmission of an admitted one."""

import httpx
import pytest

from plas.deploy.local import LocalCluster
from plas.protocol import calls
from plas.protocol.settings import Limits
from tests.http.background import TIMEOUT_S

USER = {"role": "user", "content": "a"}
FUNCTION = {"name": "run", "arguments": "{}"}
DEPENDENCIES = [f"c{index}" for index in range(Limits().dependencies_per_call + 1)]


def build_tool_message(**fields):
    return {"role": "assistant", "tool_calls": [{"id": "t", "function": FUNCTION} | fields]}


INVALID_BODIES = [
    ({"messages": [USER, {"role": "user", "text": "a"}]}, 400, "messages[1].text"),
    ({"messages": [USER, build_tool_message(args="{}")]}, 400, "tool_calls[0].args"),
    (
        {"messages": [USER, build_tool_message(function={"name": "run", "args": "{}"})]},
        400,
        "tool_calls[0].function.args",
    ),
    ({"messages": [USER], "depends_on": DEPENDENCIES}, 413, "`depends_on` has"),
]


@pytest.mark.parametrize(("body", "status", "message"), INVALID_BODIES)
def test_new_call_is_rejected(http, body, status, message):
    path = f"/v1/programs/checks-{len(message)}-{status}"
    for call_id in ("first", "second"):  # The program exists in the second iteration.
        response = http.put(f"{path}/calls/invalid", json=body)
        assert response.status_code == status
        assert message in response.json()["error"]["message"]
        assert http.put(f"{path}/calls/{call_id}", json={"messages": [USER]}).is_success


@pytest.mark.parametrize("body", [body for body, *_ in INVALID_BODIES])
def test_admitted_call_returns_its_result(scripted, body):
    request = scripted.send("PUT", "/v1/programs/p/calls/c", body)
    submit = scripted.owner.receive(calls.Submit)
    assert submit.is_lookup
    scripted.owner.send_call(submit)
    assert request.read_json()[0] == 200


def test_messages_that_sdks_echo_are_accepted(http):
    message = build_tool_message(index=0, function=FUNCTION | {"parsed_arguments": {"a": 1}}) | {
        "content": None,
        "refusal": None,
        "annotations": [],
        "function_call": None,
        "future_field": None,
        "provider_specific_fields": {"refusal": None},
    }
    assert http.put("/v1/programs/echo/calls/c", json={"messages": [USER, message]}).is_success


def test_new_call_is_rejected_after_a_lookup_in_every_model(tmp_path):
    config_path = tmp_path / "config.toml"
    config_path.write_text("[models.large]\n[models.small]\n")
    with (
        LocalCluster(tmp_path / "data", "--config", config_path, "--engines", 2) as cluster,
        httpx.Client(base_url=cluster.url, timeout=TIMEOUT_S, trust_env=False) as http,
    ):
        for model in ("large", "small"):
            body = {"messages": [USER], "model": model}
            assert http.put(f"/v1/programs/p/calls/{model}", json=body).is_success
        for body, status, _ in INVALID_BODIES:
            for model in (None, "large", "small"):
                response = http.put("/v1/programs/p/calls/c", json=body | {"model": model})
                assert response.status_code == status, response.text
