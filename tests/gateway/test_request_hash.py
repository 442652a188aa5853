"""A byte-identical repeat gets its first answer, even if it can no longer be translated."""

import json

import httpx
import pytest

from plas.deploy.local import LocalCluster
from plas.gateway import hashing
from plas.gateway.compatible import chat, messages, responses
from plas.gateway.compatible.responses_chain import ResponseId
from plas.gateway.errors import build_request_error
from plas.gateway.hashing import KeyedHash, is_same_request
from plas.gateway.identifiers import CHAT_PATH, MESSAGES_PATH, RESPONSES_PATH
from plas.gateway.large_bodies import MIN_VALUE_LIMIT
from plas.gateway.submission import native
from plas.protocol import calls
from tests.gateway.stored_calls import build_hashes, send_repeat, serve_request
from tests.http.background import TIMEOUT_S

USER, ASSISTANT = ({"role": role, "content": "a"} for role in ("user", "assistant"))
PROGRAM_ID = "prompt-0123456789abcdef~plas-fedcba9876543210"
TAGGED_ID = "P-ASNFZ4mrze_-3LqYdlQyEDb"
RESPONSE_ID = ResponseId(PROGRAM_ID, "parent", is_inferred=True, is_stored=True)
CUSTOM_TOOLS = [{"type": "custom", "name": "run"}]
TOOL_CALLS = json.dumps([{"id": "i", "function": {"name": "run", "arguments": '{"input":"a"}'}}])
BODIES = [
    (CHAT_PATH, {"messages": [USER, ASSISTANT, USER], "prompt_cache_key": "key"}),
    (
        CHAT_PATH,
        {
            "messages": [
                USER,
                ASSISTANT | {"tool_calls": [{"id": TAGGED_ID, "function": {"name": "run"}}]},
                {"role": "tool", "tool_call_id": TAGGED_ID, "content": "a"},
            ]
        },
    ),
    (MESSAGES_PATH, {"system": "s", "messages": [USER, ASSISTANT, USER]}),
    (
        MESSAGES_PATH,
        {
            "messages": [
                USER,
                ASSISTANT | {"content": [{"type": "tool_use", "id": TAGGED_ID, "name": "run"}]},
                USER | {"content": [{"type": "tool_result", "tool_use_id": TAGGED_ID}]},
            ]
        },
    ),
    (RESPONSES_PATH, {"instructions": "s", "input": "a", "tools": CUSTOM_TOOLS}),
    (RESPONSES_PATH, {"input": [USER, {"id": RESPONSE_ID.encode_item_id("fc", 0)}, USER]}),
    (RESPONSES_PATH, {"input": "a", "previous_response_id": RESPONSE_ID.encode()}),
]


def reject_every_body(monkeypatch):
    """Act as a release whose translation accepts nothing."""

    def reject(*_arguments):
        raise build_request_error("this release rejects the body")

    for module in (chat, messages, responses):
        monkeypatch.setattr(module.API, "create_decoder", lambda *_: reject)
    monkeypatch.setattr(native, "translate_call", reject)


def admit_with_tool_call(scripted, method, path, body, headers):
    """Return the `Submit` and the response of a call that, like any other, has called a tool."""
    owner, submits = scripted.owner, []

    def answer_request(request):
        if getattr(request, "is_lookup", False):
            owner.send_error(request, "call_not_found")
        elif isinstance(request, calls.GetPrompt):
            owner.send(calls.Prompt(request.request_id, []))
        else:
            submits.append(request)
            owner.send_call(request, tool_calls=TOOL_CALLS.encode(), created_unix_s=1)

    response = serve_request(scripted, scripted.send(method, path, body, headers), answer_request)
    return submits[-1], response


@pytest.mark.parametrize("headers", [{}, {"X-Session-Id": "s"}, {"X-Program-Id": PROGRAM_ID}])
@pytest.mark.parametrize(("path", "body"), BODIES)
def test_match_precedes_validation(scripted, monkeypatch, path, body, headers):
    headers = headers | {"X-Call-Id": "c"}
    submit, first = admit_with_tool_call(scripted, "POST", path, body, headers)
    assert first[0] == 200
    reject_every_body(monkeypatch)
    scripted.gateway.prompts.hash = KeyedHash("another secret")
    stored = build_hashes(submit)
    result = {"tool_calls": TOOL_CALLS.encode(), "created_unix_s": 1}
    result["response_id"] = submit.response_id
    assert send_repeat(scripted, path, body, headers, stored, **result) == first
    assert send_repeat(scripted, path, body | {"top_p": 1}, headers, stored)[0] == 400


def test_native_match_precedes_validation(scripted, monkeypatch):
    path, body = "/v1/programs/p/calls/c", {"messages": [USER]}
    stored = build_hashes(admit_with_tool_call(scripted, "PUT", path, body, {})[0])
    reject_every_body(monkeypatch)
    assert send_repeat(scripted, path, body, {}, stored)[0] == 200
    assert send_repeat(scripted, path, body | {"top_p": 1}, {}, stored)[0] == 400


def test_hash_has_the_stored_format():
    request_hash = KeyedHash("secret").hash_request(CHAT_PATH, b"{}")
    assert request_hash.hex() == "9b86413c2aeaee43b583537cda7be60c0ef3d5776595550e09756958"
    assert is_same_request(request_hash, KeyedHash("other").hash_request(CHAT_PATH, b"{}"))
    for secret in ("secret", "other"):
        assert not is_same_request(request_hash, KeyedHash(secret).hash_request(CHAT_PATH, b"{ }"))
        assert not is_same_request(request_hash, KeyedHash(secret).hash_request("/other", b"{}"))


def test_bodies_with_equal_checksums_differ_under_one_secret(monkeypatch):
    monkeypatch.setattr(hashing, "xxh3_64_digest", lambda *_: bytes(8))
    hash_request = KeyedHash("secret").hash_request
    assert not is_same_request(hash_request(CHAT_PATH, b"a"), hash_request(CHAT_PATH, b"b"))


def test_repeats_outlive_a_restart_with_another_secret_and_lower_limits(tmp_path):
    def send_requests(settings):
        (config_path := tmp_path / "config.toml").write_text(settings)
        arguments = ("--engines", 2, "--shards", 2, "--time-scale", 20, "--config", config_path)
        with (
            LocalCluster(tmp_path / "data", *arguments) as cluster,
            httpx.Client(base_url=cluster.url, timeout=TIMEOUT_S, trust_env=False) as http,
        ):

            def send_request(path, call_id, **body):
                body |= {"metadata": [0] * (MIN_VALUE_LIMIT + 1), "max_tokens": 5}
                response = http.post(path, json=body, headers={"X-Call-Id": call_id})
                return response.raise_for_status().json()

            fields = {"input": "a", "instructions": "b", "tools": CUSTOM_TOOLS}
            parent = send_request(RESPONSES_PATH, "0", **fields)
            return [
                parent,
                send_request(RESPONSES_PATH, "1", previous_response_id=parent["id"], **fields),
                send_request(CHAT_PATH, "2", messages=[USER, ASSISTANT, USER]),
                send_request(MESSAGES_PATH, "3", messages=[USER, ASSISTANT, USER]),
            ]

    first = send_requests(f"limits.context_tokens = {MIN_VALUE_LIMIT}")
    identity_path = tmp_path / "data" / "identity.json"
    identity_path.write_text(json.dumps(json.loads(identity_path.read_text()) | {"secret": "new"}))
    assert send_requests("limits.context_tokens = 2\nlimits.body_bytes = 1000") == first
