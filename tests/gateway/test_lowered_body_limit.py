"""A lower `limits.body_bytes` rejects new calls, but not the repeats of admitted ones."""

import json
from contextlib import suppress

import httpx
import pytest

from plas.client import ApiError, CallRequest, Client
from plas.deploy.local import LocalCluster
from plas.protocol.settings import Limits
from tests.http.background import TIMEOUT_S

MESSAGES = [{"role": "user", "content": " ".join(map(str, range(3000)))}]
BODIES = {
    "/v1/chat/completions": {"messages": MESSAGES, "max_tokens": 2},
    "/v1/messages": {"messages": MESSAGES, "max_tokens": 2},
    "/v1/responses": {"input": MESSAGES, "simulation": {"output_tokens": 100}},
}


def send_calls(url, prefix, item_id):
    """Return each call's response body, or the status of its error."""
    reference_body = {"input": [{"content": "a"}, {"id": item_id}] * 15, "max_output_tokens": 2}
    with httpx.Client(base_url=url, timeout=TIMEOUT_S, trust_env=False) as http:
        responses = [
            http.post(path, json=body, headers=headers | {"X-Call-Id": f"{prefix}-{index}"})
            for index, (path, body) in enumerate(
                [*BODIES.items(), ("/v1/responses", reference_body)]
            )
            for headers in ({}, {"X-Program-Id": "p"}, {"X-Session-Id": "s"})
        ]
        target = f"/v1/programs/p/calls/{prefix}?wait_s={TIMEOUT_S}"
        responses.append(http.put(target, json=BODIES["/v1/chat/completions"]))
    outcomes = [item.json() if item.status_code == 200 else item.status_code for item in responses]
    with Client(url) as client:
        try:
            return [*outcomes, client.run_call("sdk", prefix, CallRequest(MESSAGES, max_tokens=2))]
        except ApiError as error:
            return [*outcomes, error.status]


def test_only_repeats_pass_a_lowered_limit(tmp_path):
    arguments = (tmp_path / "data", "--engines", 4, "--time-scale", 20)
    with LocalCluster(*arguments) as cluster:
        source = httpx.post(
            f"{cluster.url}/v1/responses",
            json=BODIES["/v1/responses"],
            timeout=TIMEOUT_S,
            trust_env=False,
        )
        item_id = source.json()["output"][0]["id"]
        results = send_calls(cluster.url, "first", item_id)
    assert not [result for result in results if isinstance(result, int)]
    config_path = tmp_path / "config.toml"
    config_path.write_text("[limits]\nbody_bytes = 4000\n")
    with LocalCluster(*arguments, "--config", config_path) as cluster:
        assert send_calls(cluster.url, "first", item_id) == results
        assert send_calls(cluster.url, "second", item_id) == [413] * len(results)


@pytest.mark.parametrize(
    ("path", "headers", "body_bytes"),
    [
        ("/v1/chat/completions", {}, 4001),
        ("/v1/messages/count_tokens", {"X-Call-Id": "c"}, 4001),
        ("/v1/chat/completions", {"X-Call-Id": "c"}, Limits().body_bytes + 1),
    ],
)
def test_body_that_is_no_repeat_is_rejected_unread(start_scripted, path, headers, body_bytes):
    scripted = start_scripted(limits=Limits(body_bytes=4000))
    request = scripted.send("POST", path, None, headers | {"Content-Length": str(body_bytes)})
    assert request.read_error() == (413, "body_too_large")


def test_repeat_above_the_default_limit_passes_after_a_restart(tmp_path):
    def send_call():
        with LocalCluster(tmp_path / "data", "--engines", 1, "--config", config_path) as cluster:
            url = f"{cluster.url}/v1/programs/p/calls/c?wait_s={TIMEOUT_S}"
            with suppress(httpx.NetworkError):  # A rejection can close the connection.
                return httpx.put(
                    url, content=content, timeout=TIMEOUT_S, trust_env=False
                ).status_code

    content = json.dumps(BODIES["/v1/chat/completions"]) + " " * Limits().body_bytes
    config_path = tmp_path / "config.toml"
    config_path.write_text(f"[limits]\nbody_bytes = {2 * Limits().body_bytes}\n")
    assert send_call() == 200
    config_path.write_text(f"[limits]\nbody_bytes = {Limits().body_bytes}\n")
    assert send_call() == 200
