"""The batch class through the vendors' SDKs and the native one."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

import anthropic
import httpx
import openai
import pytest
from msgspec.structs import replace

from plas.client import CallRequest, Client
from plas.deploy.local import LocalCluster
from plas.protocol import calls
from plas.protocol.moves import Redirect
from plas.runtime.config import AuthSettings, GatewaySettings
from tests.http.background import wait_until

SETTINGS = """
[auth]
api_keys = {user = "user", evaluation = "evaluation", limited = "limited"}
operator_keys = ["operator"]
[tenants]
evaluation = {service_class = "batch"}
limited = {service_class = "batch", concurrent_programs = 1}
[gateway]
keep_alive_interval_s = 0.5
outcome_timeout_s = 2
"""
CHAT_PATH = "/v1/chat/completions"
MESSAGES = [{"role": "user", "content": "hello"}]
STREAM_BODY = {"messages": MESSAGES, "stream": True, "service_tier": "flex"}


@pytest.fixture(scope="module")
def url(tmp_path_factory):
    directory = tmp_path_factory.mktemp("cluster")
    (config := directory / "settings.toml").write_text(SETTINGS)
    with LocalCluster(directory / "data", "--engines", 2, "--config", config) as cluster:
        yield cluster.url


def get_json(url, path, key="operator"):
    return httpx.get(url + path, headers={"Authorization": f"Bearer {key}"}, trust_env=False).json()


def count_queued_programs(url):
    return get_json(url, "/v1/cluster")["batch"]["queued_program_count"]


def request_tiers(url, key, api, is_streaming, timeout_s=60, **options):
    """Return the tiers that the response or its events report."""
    settings = {"api_key": key, "max_retries": 0, "timeout": timeout_s}
    options |= {"model": "simulated", "stream": is_streaming}
    with (
        openai.OpenAI(base_url=f"{url}/v1", **settings) as client,
        anthropic.Anthropic(base_url=url, **settings) as messages_client,
    ):
        if api == "chat":
            result = client.chat.completions.create(messages=MESSAGES, max_tokens=3, **options)
        elif api == "completions":
            result = client.completions.create(prompt="hello", max_tokens=3, **options)
        elif api == "responses":
            result = client.responses.create(input="hello", max_output_tokens=3, **options)
        else:
            result = messages_client.messages.create(messages=MESSAGES, max_tokens=3, **options)
        items = list(result) if is_streaming else [result]
    if is_streaming and api == "responses":
        items = [event.response for event in items if hasattr(event, "response")]
    elif api == "messages":
        items = [(items[0].message if is_streaming else result).usage]
    return {getattr(item, "service_tier", None) for item in items}


@pytest.fixture
def occupant(url):
    """Takes the only concurrent program of the tenant `limited`, until the result is called."""
    program_id = f"occupant-{time.time_ns()}"
    with Client(url, api_key="limited") as client:
        request = CallRequest(MESSAGES, max_tokens=100_000, simulation={"output_tokens": 100_000})
        client.submit_call(program_id, "c", request)
        yield lambda: client.delete_program(program_id)
        client.delete_program(program_id)


@pytest.mark.parametrize("is_streaming", [False, True])
@pytest.mark.parametrize("api", ["chat", "completions", "responses", "messages"])
@pytest.mark.filterwarnings("ignore:deprecated")  # The SDK says so of `completions`.
def test_responses_report_the_class(url, api, is_streaming):
    interactive, batch = ("standard", "batch") if api == "messages" else ("default", "flex")
    for key, tier, expected in (
        ("user", None, None),
        ("user", "auto", interactive),
        ("user", "flex", batch),
        ("evaluation", None, batch),
        ("evaluation", "priority", batch),
    ):
        body = {"service_tier": tier} if tier else {}
        assert request_tiers(url, key, api, is_streaming, extra_body=body) == {expected}


def test_repeat_with_another_tier_returns_the_stored_call(url):
    headers = {"X-Program-Id": "repeated", "X-Call-Id": "c"}
    for tier in ("flex", "default", "flex"):
        options = {"service_tier": tier, "extra_headers": headers}
        assert request_tiers(url, "user", "chat", False, **options) == {"flex"}
    program = get_json(url, "/v1/programs/repeated", "user")
    assert (program["call_count"], program["service_class"]) == (1, "batch")


def test_usage_and_metrics_count_batch_calls_apart(url):
    before = get_json(url, "/v1/usage", "user")["tenants"][0]
    with Client(url, api_key="user") as client:
        for tier, expected in ((None, "interactive"), ("flex", "batch")):
            client.run_call(expected, "c0", CallRequest(MESSAGES, max_tokens=2, service_tier=tier))
            client.run_call(expected, "c1", CallRequest(MESSAGES, max_tokens=2))
            assert client.get_program(expected).service_class == expected
    after = get_json(url, "/v1/usage", "user")["tenants"][0]
    assert after["call_count"] - before["call_count"] == 4
    assert after["batch"]["call_count"] - before.get("batch", {}).get("call_count", 0) == 2
    headers = {"Authorization": "Bearer operator"}
    metrics = httpx.get(f"{url}/metrics", headers=headers, trust_env=False).text
    values = {line.partition("{")[0]: line.rpartition(" ")[2] for line in metrics.splitlines()}
    batch_count = float(values["plas_batch_calls_completed_total"])
    assert 2 <= batch_count <= float(values["plas_calls_completed_total"]) - 2


def test_server_does_not_get_the_tier(server, server_cluster):
    for api in ("chat", "responses", "messages"):
        body = {"service_tier": "flex"}
        tiers = request_tiers(server_cluster.url, "unused", api, False, extra_body=body)
        assert tiers <= {"flex", "batch"}
    assert "service_tier" not in json.dumps(server.requests)


@pytest.mark.parametrize("is_streaming", [False, True])
@pytest.mark.parametrize("api", ["chat", "messages"])
def test_program_waits_for_admission(url, occupant, api, is_streaming):
    with ThreadPoolExecutor() as executor:
        future = executor.submit(request_tiers, url, "limited", api, is_streaming)
        wait_until(lambda: count_queued_programs(url) == 1)
        time.sleep(2.5)  # The wait outlasts `outcome_timeout_s`.
        assert not future.done()
        occupant()
        assert future.result() <= {"flex", "batch"}


@pytest.mark.parametrize("is_streaming", [False, True])
@pytest.mark.parametrize("api", ["responses", "messages"])
def test_program_is_rejected_after_half_of_the_clients_timeout(url, occupant, api, is_streaming):
    started_at = time.monotonic()
    with pytest.raises((openai.RateLimitError, anthropic.RateLimitError)) as caught:
        request_tiers(url, "limited", api, is_streaming, timeout_s=4)
    assert time.monotonic() - started_at >= 2
    assert float(caught.value.response.headers["retry-after"]) > 0
    assert count_queued_programs(url) == 0


def test_native_call_waits_for_its_wait_s(url, occupant):
    headers, started_at = {"Authorization": "Bearer limited"}, time.monotonic()
    with httpx.Client(base_url=url, headers=headers, trust_env=False) as client:
        response = client.put("/v1/programs/native/calls/c?wait_s=1", json={"messages": MESSAGES})
    assert response.status_code == 429
    assert time.monotonic() - started_at >= 1


def test_client_that_disconnects_leaves_nothing(url, occupant):
    counters = get_json(url, "/v1/cluster")["counters"]
    headers = {"Authorization": "Bearer limited", "X-Program-Id": "left", "X-Call-Id": "c"}
    with ThreadPoolExecutor() as executor:
        options = {"headers": headers, "timeout": 2, "trust_env": False}
        future = executor.submit(
            httpx.post, url + CHAT_PATH, json={"messages": MESSAGES}, **options
        )
        wait_until(lambda: count_queued_programs(url) == 1)
        assert isinstance(future.exception(), httpx.ReadTimeout)
    wait_until(lambda: count_queued_programs(url) == 0)
    occupant()
    assert request_tiers(url, "limited", "chat", False) == {"flex"}
    assert get_json(url, "/v1/programs/left", "limited")["error"]["code"] == "program_not_found"
    later = get_json(url, "/v1/cluster")["counters"]
    assert later["programs_admitted"] - counters["programs_admitted"] == 1
    assert later["programs_rejected"] == counters["programs_rejected"]


def start_waiting(scripted):
    headers = {"X-Stainless-Timeout": "600", "Authorization": "Bearer key"}
    response = scripted.send("POST", CHAT_PATH, STREAM_BODY, headers)
    request = scripted.owner.receive(calls.Submit)
    assert request.is_batch and request.waits_for_admission
    scripted.owner.send(calls.AdmissionPending(request.request_id))
    return response, request


def reject_last_attempt(scripted, response):
    scripted.owner.receive(calls.Unsubscribe)
    request = scripted.owner.receive(calls.Submit)
    assert not request.waits_for_admission
    scripted.owner.send_error(request, "program_rejected", 15.0)
    assert response.read_error() == (429, "program_rejected")


def test_stream_waits_at_most_the_response_start_timeout(start_scripted):
    scripted = start_scripted(gateway=GatewaySettings(response_start_timeout_s=0.2))
    reject_last_attempt(scripted, start_waiting(scripted)[0])


def test_drain_ends_the_wait(scripted):
    response, _ = start_waiting(scripted)
    scripted.start_drain()
    reject_last_attempt(scripted, response)


def test_waiting_requests_take_a_quarter_of_the_gateways_limit(start_scripted):
    scripted = start_scripted(gateway=GatewaySettings(pending_request_count=8))
    responses = [start_waiting(scripted)[0] for _ in range(3)]
    reject_last_attempt(scripted, responses[-1])


def test_removal_of_the_tenants_keys_ends_the_wait(start_scripted):
    scripted = start_scripted(auth=AuthSettings({"key": "tenant", "other-key": "other"}))
    response, _ = start_waiting(scripted)
    gateway = scripted.gateway
    wait_until(lambda: gateway.owners.reply_count)
    scripted.loop.call(
        gateway.apply_config, replace(gateway.config, auth=AuthSettings({"k": "other"}))
    )
    scripted.owner.receive(calls.Unsubscribe)
    assert response.read_error() == (401, "invalid_api_key")


def test_wait_continues_at_the_next_owner(scripted):
    response, first = start_waiting(scripted)
    scripted.fail_over()
    request = scripted.standby.receive(calls.Submit)
    assert (request.call_id, request.waits_for_admission) == (first.call_id, True)
    scripted.standby.send(calls.AdmissionPending(request.request_id))
    scripted.standby.send(Redirect(request.request_id, map_version=-1))
    scripted.standby.send_call(scripted.standby.receive(calls.Submit), text="hi", is_batch=True)
    assert '"service_tier":"flex"' in response.read_event()
