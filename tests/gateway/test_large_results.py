"""Large results wait for their clients within a budget, and delay no other request."""

import json
from unittest.mock import Mock

import pytest
import zstandard

from plas.gateway import large_results
from plas.gateway.http import connection, output_queue, server
from plas.protocol import calls
from plas.protocol.engines import LOGPROBS_CHANNEL
from plas.runtime.config import GatewaySettings
from tests.gateway.test_former_roots import finalize_upgrade
from tests.http.background import wait_until

PATH = "/v1/chat/completions"
BODY = {"model": "m", "messages": [{"role": "user", "content": "a"}]}
TEXT = "x" * (12 << 20)
"""It exceeds the kernel's buffers."""


@pytest.fixture
def scripted(start_scripted, monkeypatch):
    monkeypatch.setattr(large_results, "MAX_BLOCKED_S", 1000.0)
    monkeypatch.setattr(large_results, "MAX_FULL_S", 1000.0)
    monkeypatch.setattr(large_results, "RETURN_DELAY_S", 1000.0)
    monkeypatch.setattr(connection, "CONGESTED_TIMEOUT_S", 1000)
    return start_scripted(gateway=GatewaySettings(unsent_bytes=len(TEXT) + 4096))


def start_calls(scripted, call_count):
    """Return the request and the `Submit` of each call, once the gateway has all their results."""
    started_calls, reply_count = [], scripted.gateway.owners.reply_count
    for _ in range(call_count):
        request, submit = scripted.send("POST", PATH, BODY), scripted.owner.receive(calls.Submit)
        started_calls.append((request, submit))
        scripted.owner.send_call(submit, text=TEXT)
        wait_until(lambda: scripted.gateway.owners.reply_count == reply_count + len(started_calls))
        wait_until(lambda: scripted.gateway.server.unsent_bytes)
    return started_calls


def read_content(request):
    status, body = request.read_json()
    assert status == 200
    return body["choices"][0]["message"]["content"]


def test_results_wait_for_a_slow_client_while_small_ones_pass(scripted):
    started_calls = start_calls(scripted, 3)
    small_request = scripted.send("POST", PATH, BODY)
    scripted.owner.send_call(scripted.owner.receive(calls.Submit), text="small")
    assert read_content(small_request) == "small"
    scripted.fail_over()
    wait_until(lambda: scripted.gateway.owners.cells.own_link.directory.get_owner(0).epoch == 2)
    assert all(read_content(request) == TEXT for request, _ in started_calls)
    assert not scripted.standby.has_request()


@pytest.mark.parametrize("fails_over", [False, True])
def test_result_beyond_the_budget_is_fetched_again_by_its_id(scripted, monkeypatch, fails_over):
    monkeypatch.setattr(large_results, "MAX_HELD_BYTES", len(TEXT))
    *held_calls, (request, submit) = start_calls(scripted, 3)
    assert scripted.gateway.owners.large_results._held_bytes < 2 * len(TEXT)
    assert not scripted.owner.has_request()
    if fails_over:
        scripted.fail_over()
        wait_until(lambda: scripted.gateway.owners.cells.own_link.directory.get_owner(0).epoch == 2)
    assert all(read_content(held_request) == TEXT for held_request, _ in held_calls)
    owner = scripted.standby if fails_over else scripted.owner
    resend = owner.receive(calls.GetCall)
    assert (resend.call_id, resend.claimant) == (submit.call_id, submit.call_id)
    owner.send_call(resend, text=TEXT)
    assert read_content(request) == TEXT
    assert scripted.gateway.owners.large_results._held_bytes == 0


def test_slow_clients_of_a_tenant_do_not_delay_the_results_of_another(scripted, monkeypatch):
    monkeypatch.setattr(large_results, "MAX_HELD_BYTES", 2 * len(TEXT))
    monkeypatch.setattr(large_results, "MAX_MEDIUM_BYTES", 0)
    started_calls, text = start_calls(scripted, 4), "y" * large_results.MIN_RENDERED_BYTES
    for _ in range(3):
        request = scripted.send("POST", PATH, BODY, {"X-Tenant-Id": "other"})
        scripted.owner.send_call(scripted.owner.receive(calls.Submit), text=text)
        assert read_content(request) == text
    assert read_content(started_calls[0][0]) == TEXT


def test_waiting_result_does_not_close_a_client_that_is_still_reading(scripted, monkeypatch):
    monkeypatch.setattr(large_results, "MAX_BLOCKED_S", 0.0)
    started_calls, text = start_calls(scripted, 2), "y" * large_results.MIN_RENDERED_BYTES
    request = scripted.send("POST", PATH, BODY, {"X-Tenant-Id": "other"})
    scripted.owner.send_call(scripted.owner.receive(calls.Submit), text=text)
    assert read_content(request) == text
    assert all(read_content(request) == TEXT for request, _ in started_calls)


def test_result_of_another_tenant_waits_if_it_would_exceed_the_limit(scripted, monkeypatch):
    monkeypatch.setattr(large_results, "MAX_BLOCKED_S", 0.0)
    [(slow_request, _)], requests = start_calls(scripted, 1), []
    for tenant, text in (("second", TEXT), ("third", "y" * large_results.MIN_RENDERED_BYTES)):
        requests.append(scripted.send("POST", PATH, BODY, {"X-Tenant-Id": tenant}))
        scripted.owner.send_call(scripted.owner.receive(calls.Submit), text=text)
    assert read_content(requests[1]) == text
    assert read_content(slow_request) == read_content(requests[0]) == TEXT


def test_medium_result_passes_the_larger_ones_of_its_tenant(scripted):
    started_calls, text = start_calls(scripted, 2), "y" * large_results.MIN_RENDERED_BYTES
    request = scripted.send("POST", PATH, BODY)
    scripted.owner.send_call(scripted.owner.receive(calls.Submit), text=text)
    assert read_content(request) == text
    assert all(read_content(request) == TEXT for request, _ in started_calls)


def test_repeat_does_not_time_out_while_its_shard_sends_large_results(start_scripted):
    scripted = start_scripted(gateway=GatewaySettings(outcome_timeout_s=1000.0))
    request, submit = scripted.send("POST", PATH, BODY), scripted.owner.receive(calls.Submit)
    [operation] = scripted.gateway.owners.cells.iterate_operations()
    [(other_request, _)] = start_calls(scripted, 1)
    operation.unconfirmed_since -= 2000.0
    scripted.loop.call(scripted.gateway.owners._check_deadlines, operation)
    scripted.owner.send_call(submit, text=TEXT)
    assert read_content(other_request) == read_content(request) == TEXT


def test_client_that_leaves_frees_its_held_result(scripted):
    (first_request, _), (request, submit) = start_calls(scripted, 2)
    request.close()
    assert scripted.owner.receive(calls.Unsubscribe).request_id == submit.request_id
    assert scripted.gateway.owners.large_results._held_bytes == 0
    assert read_content(first_request) == TEXT


def test_response_of_a_stalled_client_makes_room_for_the_waiting_ones(scripted, monkeypatch):
    (stalled_request, _), (request, _) = start_calls(scripted, 2)
    monkeypatch.setattr(connection, "CONGESTED_TIMEOUT_S", 1)
    assert read_content(request) == TEXT
    assert read_content(stalled_request) == TEXT
    assert scripted.gateway.server.spooled_bytes == 0


@pytest.mark.parametrize("is_disk_full", [False, True])
def test_client_that_reads_nothing_is_closed_for_the_waiting_ones(
    scripted, monkeypatch, is_disk_full
):
    if is_disk_full:
        monkeypatch.setattr(output_queue, "_write_file", Mock(side_effect=OSError("no space")))
    else:
        monkeypatch.setattr(server, "MAX_SPOOLED_RATIO", 0)
    (stalled_request, _), (request, _) = start_calls(scripted, 2)
    monkeypatch.setattr(connection, "CONGESTED_TIMEOUT_S", 1)
    assert read_content(request) == TEXT
    with pytest.raises(ConnectionResetError):
        read_content(stalled_request)


def test_stream_of_a_slow_client_skips_previews_and_ends_whole(scripted):
    entries = [{"token": f"{index:02}" * (1 << 18)} for index in range(34)]
    request = scripted.send("POST", PATH, BODY | {"stream": True, "logprobs": True})
    scripted.owner.send_call(submit := scripted.owner.receive(calls.Submit), "running")
    for index, entry in enumerate(entries):
        delta = calls.TextDelta(submit.request_id, index, json.dumps([entry]), LOGPROBS_CHANNEL)
        scripted.owner.send(delta)
        scripted.owner.send_text(submit, index, "a")
    wait_until(lambda: scripted.gateway.owners.reply_count > 2 * len(entries))
    token_data = zstandard.compress(json.dumps({"logprobs": entries}).encode())
    scripted.owner.send_call(submit, text="a" * len(entries), token_data=token_data)
    events = [event.removeprefix("data: ") for event in request.read_remaining_events()]
    assert events.pop() == "[DONE]"
    choices = [choice for event in events for choice in json.loads(event)["choices"]]
    parts = [choice["logprobs"]["content"] for choice in choices if choice.get("logprobs")]
    assert [entry for part in parts for entry in part] == entries
    assert len(parts) < len(entries)


def test_last_events_of_a_response_repeat_its_large_log_probabilities(scripted):
    entries = [{"token": f"{index:03}" * 3000} for index in range(100)]
    body = {"model": "m", "input": "a", "stream": True, "include": ["message.output_text.logprobs"]}
    request = scripted.send("POST", "/v1/responses", body)
    scripted.owner.send_call(submit := scripted.owner.receive(calls.Submit), "running")
    for index, entry in enumerate(entries[:90]):
        delta = calls.TextDelta(submit.request_id, index, json.dumps([entry]), LOGPROBS_CHANNEL)
        scripted.owner.send(delta)
        scripted.owner.send_text(submit, index, "a")
    token_data = zstandard.compress(json.dumps({"logprobs": entries}).encode())
    scripted.owner.send_call(submit, text="a" * len(entries), token_data=token_data)
    *_, text_done, part_done, item_done, completed = (
        json.loads(event.partition("data: ")[2]) for event in request.read_remaining_events()
    )
    [item] = completed["response"]["output"]
    for part in (text_done, part_done["part"], *item_done["item"]["content"], *item["content"]):
        assert part["logprobs"] == entries


@pytest.mark.parametrize("limit_name", ["RETURN_DELAY_S", "MAX_HELD_BYTES"])
@pytest.mark.parametrize("fails_over", [False, True])
def test_waiting_result_without_an_id_is_returned_until_its_turn(
    scripted, monkeypatch, limit_name, fails_over
):
    finalize_upgrade(scripted, initial_fleet_version=6)
    [(slow_request, _)] = start_calls(scripted, 1)
    monkeypatch.setattr(large_results, limit_name, 0)
    [(request, submit)] = start_calls(scripted, 1)
    report = scripted.owner.receive(calls.AbandonCall)
    assert (report.request_id, report.is_waiting) == (submit.request_id, True)
    assert not scripted.owner.has_request()
    monkeypatch.setattr(large_results, "RETURN_DELAY_S", 1000.0)
    monkeypatch.setattr(large_results, "MAX_HELD_BYTES", 2 * len(TEXT))
    if fails_over:
        scripted.fail_over()
    else:
        assert read_content(slow_request) == TEXT
    owner = scripted.standby if fails_over else scripted.owner
    resend = owner.receive(calls.GetCall)
    assert (resend.call_id, resend.claimant) == (submit.call_id, submit.call_id)
    reply_count = scripted.gateway.owners.reply_count
    owner.send_call(resend, text=TEXT)
    if fails_over:
        wait_until(lambda: scripted.gateway.owners.reply_count > reply_count)
        assert read_content(slow_request) == TEXT
    assert read_content(request) == TEXT
    wait_until(lambda: not scripted.gateway.owners.large_results.entries)


@pytest.mark.parametrize("is_cut", [False, True])
def test_owner_learns_of_a_response_that_was_cut(scripted, is_cut):
    [(request, submit)] = start_calls(scripted, 1)
    if not is_cut:
        assert read_content(request) == TEXT
    connection_count = scripted.gateway.server.connection_count
    request.close()
    wait_until(lambda: scripted.gateway.server.connection_count < connection_count)
    if is_cut:
        report = scripted.owner.receive(calls.AbandonCall)
        assert (report.request_id, report.is_waiting) == (submit.request_id, False)
    scripted.send("POST", PATH, BODY)
    scripted.owner.receive(calls.Submit)
