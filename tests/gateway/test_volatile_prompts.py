"""The gateway's side of a call whose prompt is not stored."""

import json
import tracemalloc
from contextlib import ExitStack

import pytest

from plas.gateway.compatible.volatility import can_keep_body
from plas.protocol import calls
from plas.protocol.chat import decompress_content
from plas.protocol.routing import SUCCESSOR_SEPARATOR
from plas.runtime.config import GatewaySettings
from tests.gateway.scripted import ScriptedCluster
from tests.http.background import wait_until

CHAT_PATH = "/v1/chat/completions"
MESSAGES = [
    {"role": role, "content": f"text {index} " * 1000}
    for index, role in enumerate(["user", "assistant"] * 3 + ["user"])
]
BODY = {"model": "m", "max_tokens": 8, "messages": MESSAGES}
BODY_BYTES = len(json.dumps(BODY))


@pytest.fixture
def fleet():
    with ExitStack() as stack:
        yield ScriptedCluster(stack, gateway=GatewaySettings(buffered_bytes=8 * BODY_BYTES))


def admit_call(scheduler, request, is_volatile=True):
    scheduler.send(calls.Admitted(request.request_id, request.call_id, 10, is_volatile=is_volatile))


@pytest.mark.parametrize(
    ("path", "body", "headers", "is_volatile"),
    [
        (CHAT_PATH, BODY, {}, True),
        ("/v1/messages", BODY, {"X-Program-Id": "p"}, True),
        (CHAT_PATH, BODY, {"X-Call-Id": "c"}, False),
        ("/v1/messages", BODY, {"Idempotency-Key": "c"}, False),
        ("/v1/responses", {"model": "m", "input": "text"}, {}, False),
        ("/v1/responses", {"model": "m", "input": "text", "store": False}, {}, False),
    ],
)
def test_only_chat_and_messages_calls_without_id_are_volatile(
    fleet, path, body, headers, is_volatile
):
    fleet.send("POST", path, body, headers)
    assert fleet.owner.receive(calls.Submit).is_volatile == is_volatile


@pytest.mark.parametrize("path", [CHAT_PATH, "/v1/messages"])
def test_gateway_supplies_the_whole_prompt_to_the_next_owner(fleet, path):
    response = fleet.send("POST", path, BODY)
    submit = fleet.owner.receive(calls.Submit)
    assert submit.base_key
    admit_call(fleet.owner, submit)
    fleet.owner.send(calls.PromptNeeded(submit.request_id))
    first_supply = fleet.owner.receive(calls.SupplyPrompt)
    fleet.fail_over()
    admit_call(fleet.standby, request := fleet.standby.receive(calls.GetCall))
    fleet.standby.send(calls.PromptNeeded(request.request_id))
    supply = fleet.standby.receive(calls.SupplyPrompt)
    assert (supply.request_id, supply.content) == (request.request_id, first_supply.content)
    assert json.loads(decompress_content(supply.content)) == MESSAGES
    owners = fleet.gateway.owners
    assert (owners.capacity.buffered_bytes, owners.capacity.retained_bytes) == (0, BODY_BYTES)
    fleet.standby.send_call(request, text="done")
    assert response.read_json()[0] == 200
    wait_until(lambda: owners.capacity.retained_bytes == 0)


@pytest.mark.parametrize(("headers", "status"), [({}, 503), ({"X-Call-Id": "c"}, 422)])
def test_lost_prompt_is_retryable_unless_the_client_named_the_call(fleet, headers, status):
    response = fleet.send("POST", CHAT_PATH, BODY, headers)
    submit = fleet.owner.receive(calls.Submit)
    fleet.owner.send_call(submit, "cancelled", error=calls.PROMPT_LOST_CAUSE)
    assert response.read_error() == (status, "call_cancelled")


def test_calls_become_durable_instead_of_filling_the_buffer(fleet):
    flags = []
    for _ in range(10):
        fleet.send("POST", CHAT_PATH, BODY)
        flags.append((submit := fleet.owner.receive(calls.Submit)).is_volatile)
        assert (decompress_content(submit.content) == submit.content) == submit.is_volatile
        admit_call(fleet.owner, submit, submit.is_volatile)
        wait_until(lambda: fleet.gateway.owners.capacity.buffered_bytes == 0)
        assert fleet.gateway.owners.capacity.retained_bytes == sum(flags) * BODY_BYTES
    assert flags[:5] == [True] * 5 and sum(flags) <= 8


def test_resends_that_have_joined_volatile_calls_leave_the_buffer_to_further_resends(fleet):
    capacity = fleet.gateway.owners.capacity
    capacity.retained_bytes = other_bytes = 8 * BODY_BYTES
    for _ in range(20):
        fleet.send("POST", CHAT_PATH, BODY)
        submit = fleet.owner.receive(calls.Submit)
        assert not submit.is_volatile
        admit_call(fleet.owner, submit)
        fleet.owner.send(calls.PromptNeeded(submit.request_id))
        supply = fleet.owner.receive(calls.SupplyPrompt)
        assert json.loads(decompress_content(supply.content)) == MESSAGES
        assert capacity.buffered_bytes == 0
    assert other_bytes < capacity.retained_bytes < other_bytes + BODY_BYTES


def test_repeat_beyond_the_retained_limit_stays_in_the_buffer_that_rejects_requests(fleet):
    capacity = fleet.gateway.owners.capacity
    capacity.retained_bytes = other_bytes = 16 * BODY_BYTES
    fleet.send("POST", CHAT_PATH, BODY, {"X-Call-Id": "c"})
    admit_call(fleet.owner, submit := fleet.owner.receive(calls.Submit))
    fleet.owner.send(calls.PromptNeeded(submit.request_id))
    fleet.owner.receive(calls.SupplyPrompt)
    assert capacity.buffered_bytes > 0 and capacity.retained_bytes == other_bytes
    fleet.owner.send_call(submit, text="done")
    wait_until(lambda: (capacity.buffered_bytes, capacity.retained_bytes) == (0, other_bytes))


def test_whole_prompt_of_a_call_that_became_durable_is_compressed(fleet):
    fleet.gateway.owners.capacity.retained_bytes = 8 * BODY_BYTES
    fleet.send("POST", CHAT_PATH, BODY)
    submit = fleet.owner.receive(calls.Submit)
    fleet.owner.send_error(submit, "base_unknown")
    whole = fleet.owner.receive(calls.Submit)
    assert not whole.is_volatile and len(whole.content) < BODY_BYTES / 10


def test_few_programs_change_their_durability_with_the_buffer_share():
    def list_volatile_roots(buffer_share, suffix):
        return {root for root in range(1000) if can_keep_body(buffer_share, f"{root}{suffix}")}

    earlier, later = (
        list_volatile_roots(0.74, SUCCESSOR_SEPARATOR + "first"),
        list_volatile_roots(0.76, SUCCESSOR_SEPARATOR + "second"),
    )
    assert later < earlier and len(earlier - later) < 100 and 400 < len(later) < 600
    assert len(list_volatile_roots(0.5, "")) == 1000 and not list_volatile_roots(1.0, "")


@pytest.mark.parametrize("is_admitted", [False, True])
def test_whole_prompt_waits_in_the_request_queue(fleet, is_admitted):
    jobs = []
    fleet.gateway.owners.translate_prompt = lambda *job: jobs.append(job)
    fleet.send("POST", CHAT_PATH, BODY)
    submit = fleet.owner.receive(calls.Submit)
    if is_admitted:
        admit_call(fleet.owner, submit)
        fleet.owner.send(calls.PromptNeeded(submit.request_id))
    else:
        fleet.owner.send(calls.Error(submit.request_id, "base_unknown", ""))
    wait_until(lambda: jobs)
    [(body_bytes, translate)] = jobs
    assert body_bytes > 0.9 * BODY_BYTES

    async def run_job():
        translate()

    fleet.loop.start(run_job())
    message = fleet.owner.receive(calls.SupplyPrompt if is_admitted else calls.Submit)
    assert json.loads(message.content) == MESSAGES


def start_stream(fleet, **options):
    """Return the response and the submission of a stream that has delivered output."""
    response = fleet.send("POST", CHAT_PATH, BODY | options | {"stream": True})
    admit_call(fleet.owner, submit := fleet.owner.receive(calls.Submit), submit.is_volatile)
    fleet.owner.send(calls.TextDelta(submit.request_id, 0, "first"))
    while "first" not in response.read_event():
        pass
    return response, submit


def test_sampled_streams_free_their_bodies_at_their_first_output(fleet):
    start_stream(fleet)  # It fills the caches.
    tracemalloc.start()
    try:
        streams = [start_stream(fleet) for _ in range(20)]
        assert all(submit.is_volatile for _, submit in streams)
        traces = tracemalloc.take_snapshot().traces
    finally:
        tracemalloc.stop()
    assert fleet.gateway.owners.capacity.retained_bytes == 0
    assert sum(BODY_BYTES <= trace.size < BODY_BYTES + 100 for trace in traces) < 5
    response, submit = streams[0]
    fleet.owner.send(calls.PromptNeeded(submit.request_id))
    assert "stream_diverged" in response.read_event()


def test_deterministic_stream_supplies_its_prompt_after_its_output(fleet):
    _, submit = start_stream(fleet, temperature=0)
    fleet.owner.send(calls.PromptNeeded(submit.request_id))
    supply = fleet.owner.receive(calls.SupplyPrompt)
    assert json.loads(decompress_content(supply.content)) == MESSAGES
    assert fleet.gateway.owners.capacity.retained_bytes > BODY_BYTES


def test_bodies_of_waiting_calls_are_compressed_before_calls_become_durable(fleet, monkeypatch):
    monkeypatch.setattr("plas.gateway.owners.COMPRESSION_DELAY_S", 0.05)
    owners = fleet.gateway.owners
    owners.capacity.retained_bytes = other_bytes = 3 * BODY_BYTES
    fleet.send("POST", CHAT_PATH, BODY)
    admit_call(fleet.owner, submit := fleet.owner.receive(calls.Submit))
    wait_until(lambda: owners.capacity.retained_bytes < other_bytes + BODY_BYTES / 10)
    fleet.owner.send(calls.PromptNeeded(submit.request_id))
    supply = fleet.owner.receive(calls.SupplyPrompt)
    assert json.loads(decompress_content(supply.content)) == MESSAGES
    fleet.owner.send_call(submit, text="done")
    wait_until(lambda: owners.capacity.retained_bytes == other_bytes)
