"""A server's error can follow its work, and can quote its output."""

import asyncio
import json

import httpx
import pytest
from aiohttp import web

from plas.engine.adapter.client import ServerError
from tests.engine.helpers import TIMEOUT_S
from tests.engine.mock_server import MockServer
from tests.engine.server_fleet import Fleet

WORK_S = 0.3
OVERFLOW = "This model's maximum context length is 4096 tokens."
PARSER_ERROR = (
    "1 validation error for FunctionCall\nname\n  Input should be a valid string "
    "[type=string_type, input_value=[%r], input_type=list]"
)


@pytest.mark.parametrize(
    "message",
    [
        OVERFLOW,
        f"'max_tokens' or 'max_completion_tokens' is too large: 5000. {OVERFLOW}",
        "max_tokens=5000 cannot be greater than max_model_len=max_total_tokens=4096.",
        "max_tokens must be at least 1, got 0.",
        "Input length (5000) exceeds model's maximum context length (4096).",
        "The decoder prompt (length 5000) is longer than the maximum model length of 4096.",
        "The input (5000 tokens) is longer than the model's context length (4096 tokens).",
        "Input length (5000 tokens) exceeds the maximum allowed length (4096 tokens).",
        "request (5000 tokens) exceeds the available context size (4096 tokens)",
    ],
)
def test_only_an_unquoted_statement_is_an_overflow(message):
    assert ServerError(f"HTTP 400: {message}", 400).is_context_overflow()
    for template in (PARSER_ERROR, "invalid tool name %r"):
        assert not ServerError(f"HTTP 400: {template % message}", 400).is_context_overflow()


@pytest.mark.parametrize(
    "message",
    [
        f"Hosted_vllmException - {json.dumps({'error': {'message': OVERFLOW}})}",
        f"Error code: 400 - { {'object': 'error', 'message': OVERFLOW} }",
        'litellm.ContextWindowExceededError: Exception - {"reason": "too long"}',
    ],
)
def test_overflow_that_a_proxy_wraps_is_recognized(message):
    assert ServerError(f"HTTP 400: {message}", 400).is_context_overflow()
    assert not ServerError(f"HTTP 400: {PARSER_ERROR % message}", 400).is_context_overflow()


def test_quoted_cache_error_is_no_overload():
    message = "Context size has been exceeded."
    assert ServerError(f"HTTP 500: {message}", 500).is_overload()
    assert not ServerError(f"HTTP 500: {PARSER_ERROR % message}", 500).is_overload()


@pytest.mark.parametrize(
    ("status", "message", "expected_status"),
    [
        (400, PARSER_ERROR % "context length", 400),
        (400, OVERFLOW, 200),
        (422, "invalid output", 422),
        (429, "too many requests", 200),
        (503, "no upstream", 200),
    ],
)
def test_work_before_an_error_is_charged(
    start_cluster, monkeypatch, status, message, expected_status
):
    bodies, create_completion = [], MockServer._create_completion

    async def fail_first_request(server, request):
        body = await request.json()
        if body["messages"][-1]["content"] != "work":
            return await create_completion(server, request)
        bodies.append(body)
        if len(bodies) == 1:
            await asyncio.sleep(WORK_S)
            return web.json_response({"error": {"message": message}}, status=status)
        choice = {"message": {"content": "a"}, "finish_reason": "stop"}
        usage = {"prompt_tokens": 1, "completion_tokens": 1}
        return web.json_response({"choices": [choice], "usage": usage})

    monkeypatch.setattr(MockServer, "_create_completion", fail_first_request)
    with Fleet(start_cluster) as fleet:
        fleet.create_servers(1)
        fleet.start()
        # Only a call of Messages is repeated with a lower `max_tokens`.
        path = "messages" if message == OVERFLOW else "chat/completions"
        response = httpx.post(
            f"{fleet.cluster.url}/v1/{path}",
            json={"messages": [{"role": "user", "content": "work"}], "max_tokens": 2000},
            headers={"X-Program-Id": "p"},
            timeout=TIMEOUT_S,
        )
        assert (response.status_code, len(bodies)) == (expected_status, 1 + response.is_success)
        assert "context_length_exceeded" not in response.text
        assert fleet.client.get_program("p").attained_service.service_us >= WORK_S * 1e6 / 2
