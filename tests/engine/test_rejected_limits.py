"""A limit that a server rejects is changed only if agents need that, and the answer obeys it."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import httpx
import pytest
from aiohttp import web

from plas.engine.adapter.client import ServerError
from plas.engine.adapter.enrolment import BUDGET_OPTION, Enrolment
from plas.engine.adapter.requests import Request
from plas.engine.host.response_gate import ResponseGate
from plas.protocol.settings import Limits
from plas.runtime.work_budget import WorkBudget
from tests.engine.helpers import TIMEOUT_S, build_request
from tests.engine.mock_server import CONTEXT_TOKENS, MockServer
from tests.engine.server_fleet import Fleet
from tests.engine.server_harness import Harness

MESSAGES = [{"role": "user", "content": "a"}]
OVERSIZED_LIMITS = (CONTEXT_TOKENS - 1, 2 * CONTEXT_TOKENS, Limits().context_tokens, 1 << 24)


@pytest.fixture
def fleet(start_cluster):
    with Fleet(start_cluster) as fleet:
        (server,) = fleet.create_servers(1)
        server.scripted_deltas = [{"content": "a"}] * 1000  # Canaries also consume these.
        yield fleet


def post_body(fleet, path, **body):
    return httpx.post(f"{fleet.cluster.url}/v1/{path}", json=body, timeout=TIMEOUT_S)


def test_max_tokens_that_the_server_rejects_is_lowered_only_for_messages(fleet):
    fleet.start()
    for limit in OVERSIZED_LIMITS:
        for response in (
            post_body(fleet, "chat/completions", messages=MESSAGES, max_tokens=limit),
            post_body(fleet, "chat/completions", messages=MESSAGES, max_completion_tokens=limit),
            post_body(fleet, "responses", input="a", max_output_tokens=limit),
        ):
            assert response.status_code == 400
            assert "maximum context length" in response.json()["error"]["message"]
        assert fleet.client.run_call(f"p{limit}", "c", build_request("a", limit)).status == "failed"
        assert post_body(fleet, "messages", messages=MESSAGES, max_tokens=limit).status_code == 200
    assert post_body(fleet, "chat/completions", messages=MESSAGES).status_code == 200


@pytest.mark.parametrize("setting", ["context_tokens = 4096", "default_max_tokens = 99_999"])
def test_fleet_limit_neither_hides_nor_causes_a_rejection(fleet, tmp_path, setting):
    (path := tmp_path / "settings.toml").write_text(f"[limits]\n{setting}\n")
    fleet.start("--config", path, "--server-kind=vllm")
    statuses = [
        post_body(fleet, "chat/completions", messages=MESSAGES, max_tokens=limit).status_code
        for limit in (None, CONTEXT_TOKENS // 2, CONTEXT_TOKENS + 1)
    ]
    assert statuses == [200, 200, 400]


def test_rejected_thinking_budget_is_dropped_only_if_the_answer_obeys_it(
    start_cluster, monkeypatch
):
    create_completion = MockServer._create_completion

    async def reject_budget(server, request):
        if BUDGET_OPTION in await request.json():
            return web.json_response({"error": f"unknown field {BUDGET_OPTION}"}, status=400)
        return await create_completion(server, request)

    monkeypatch.setattr(MockServer, "_create_completion", reject_budget)
    body = {"messages": [{"role": "user", "content": "reason"}], "max_tokens": 20}
    with Fleet(start_cluster) as fleet:
        fleet.create_servers(1)
        fleet.start()
        obeyed, exceeded = (
            post_body(fleet, "messages", thinking={"type": "enabled", "budget_tokens": n}, **body)
            for n in (10, 1)
        )
    assert (obeyed.status_code, exceeded.status_code) == (200, 400)
    assert "unknown field" in exceeded.text


def test_call_keeps_its_slot_while_the_server_counts_its_rejected_prompt():
    harness = Harness()
    for attempt_id in range(2):
        harness.dispatch_call(attempt_id, service_us=attempt_id * 10**6)
    attempt = harness.engine.requests.by_attempt[0].attempt

    async def count_prompt(*_arguments):
        harness.advance_time(2.0)
        return b'{"count": %d}' % (CONTEXT_TOKENS - 5)

    async def send_request():
        host = SimpleNamespace(
            clock=SimpleNamespace(get_time=lambda: harness.now),
            response_gate=ResponseGate(),
            update_engine=lambda _engine, update: update(harness.now),
        )
        reject = AsyncMock(side_effect=ServerError("maximum context length", 400))
        client = SimpleNamespace(stream_completion=reject, fetch=count_prompt)
        host.prompt_budget = WorkBudget(1 << 30)
        config = Mock(limits=Limits(), time_scale=1.0, secret="", auth=Mock(api_keys={}))
        fields = {"spec": harness.engine.spec, "info": harness.info, "model": None}
        enrolment = Enrolment(host, config, client, **fields, stall_timeout_s=1.0)
        enrolment.engine = harness.engine
        async with enrolment._task_group:
            enrolment.send_request(attempt.dispatch, Request(attempt.conversation, 1000))

    asyncio.run(send_request())
    assert {key: body["max_tokens"] for key, body in harness.open_requests.items()} == {0: 5}
