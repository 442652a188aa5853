"""Log probabilities and token IDs have the promises of any other output."""

import json
import random
import signal
import threading

import openai
import pytest
import zstandard
from msgspec import Raw
from msgspec.json import encode

from plas.engine.adapter.client import MAX_BUFFER_BYTES
from plas.protocol import calls
from plas.protocol.engines import LOGPROBS_CHANNEL, PROMPT_TOKEN_IDS_CHANNEL, TOKEN_IDS_CHANNEL
from plas.protocol.token_data import TokenData
from tests.operations.helpers import signal_process
from tests.operations.test_resize import resize_cluster

USER = {"role": "user", "content": "a"}
CHAT_ARGUMENTS = {"model": "m", "messages": [USER], "logprobs": True}
RESPONSE_ARGUMENTS = {"model": "m", "input": "a", "include": ["message.output_text.logprobs"]}
BODIES = {"/v1/chat/completions": CHAT_ARGUMENTS, "/v1/responses": RESPONSE_ARGUMENTS}
TEXT = "abcdefgh"
LOGPROBS = [
    {"token": token, "logprob": -index / 3, "bytes": [ord(token)], "top_logprobs": []}
    for index, token in enumerate(TEXT)
]
TOKEN_IDS = list(map(ord, TEXT))


def encode_values(values):
    return json.dumps(values, separators=(",", ":"))


def start_stream(scripted, path):
    request = scripted.send("POST", path, BODIES[path] | {"stream": True})
    submit = scripted.owner.receive(calls.Submit)
    scripted.owner.send_call(submit, "running")
    return request, submit


def send_tokens(scripted, submit, start, end, logprobs=LOGPROBS):
    for channel, offset, values in (
        (PROMPT_TOKEN_IDS_CHANNEL, 0, [7]),
        (TOKEN_IDS_CHANNEL, start, TOKEN_IDS[start:end]),
        (LOGPROBS_CHANNEL, start, logprobs[start:end]),
    ):
        delta = calls.TextDelta(submit.request_id, offset, encode_values(values), channel)
        scripted.owner.send(delta)
    scripted.owner.send_text(submit, start, TEXT[start:end])


def finish_stream(scripted, request, submit, logprobs=LOGPROBS):
    """Return the events."""
    data = TokenData([Raw(encode_values(entry)) for entry in logprobs], TOKEN_IDS, [7])
    scripted.owner.send_call(submit, text=TEXT, token_data=zstandard.compress(encode(data)))
    texts = [event.partition("data: ")[2] for event in request.read_remaining_events()]
    return [json.loads(text) for text in texts if text.startswith("{")]


@pytest.mark.parametrize("path", BODIES)
@pytest.mark.parametrize("seed", range(8))
def test_repeated_and_missing_previews_yield_exactly_the_result(scripted, path, seed):
    generator, (request, submit) = random.Random(seed), start_stream(scripted, path)
    send_tokens(scripted, submit, 0, 1)
    for _ in range(seed):
        start = generator.randrange(4)
        send_tokens(scripted, submit, start, start + generator.randrange(1, 4))
    events = finish_stream(scripted, request, submit)
    if path == "/v1/responses":
        deltas = [event for event in events if event["type"] == "response.output_text.delta"]
        parts = [(delta["delta"], delta["logprobs"]) for delta in deltas]
        assert events[-1]["response"]["output"][0]["content"][0]["logprobs"] == LOGPROBS
    else:
        assert [event.get("prompt_token_ids") for event in events[:2]] == [[7], None]
        choices = [event["choices"][0] for event in events[1:-1]]
        parts = [(choice["delta"]["content"], choice["logprobs"]["content"]) for choice in choices]
        assert [item for choice in choices for item in choice["token_ids"]] == TOKEN_IDS
    assert [entry for _, entries in parts for entry in entries] == LOGPROBS
    assert all(text == "".join(entry["token"] for entry in entries) for text, entries in parts)


@pytest.mark.parametrize("path", BODIES)
@pytest.mark.parametrize("source", ["preview", "result", "shorter result"])
def test_other_values_for_the_same_text_end_the_stream(scripted, path, source):
    request, submit = start_stream(scripted, path)
    send_tokens(scripted, submit, 0, 3)
    other_logprobs = [entry | {"logprob": -9} for entry in LOGPROBS]
    if source == "preview":
        send_tokens(scripted, submit, 0, 2, other_logprobs)
    logprobs = {"preview": LOGPROBS, "result": other_logprobs, "shorter result": LOGPROBS[:2]}
    assert "stream_diverged" in str(finish_stream(scripted, request, submit, logprobs[source])[-1])


@pytest.mark.parametrize("fields", [{"logprobs": True}, {"return_prompt_token_ids": True}])
def test_simulated_engine_rejects_the_call(http, fields):
    response = http.post("/v1/chat/completions", json={"messages": [USER]} | fields)
    assert (response.status_code, "a simulated engine has neither" in response.text) == (400, True)


def build_script(logprobs=LOGPROBS):
    return [{"content": entry["token"], "logprobs": {"content": [entry]}} for entry in logprobs]


def create_client(cluster):
    return openai.OpenAI(base_url=f"{cluster.url}/v1", api_key="unused", max_retries=0)


def list_logprobs(choices):
    contents = [choice.logprobs.content for choice in choices if choice.logprobs]
    return [entry.to_dict() for content in contents for entry in content]


def test_result_has_only_the_values_of_its_last_attempt(server, server_cluster):
    other_logprobs = [entry | {"logprob": -9} for entry in LOGPROBS]
    server.scripts += [[*build_script(other_logprobs), None], build_script()]
    with create_client(server_cluster) as client:
        assert list_logprobs(client.chat.completions.create(**CHAT_ARGUMENTS).choices) == LOGPROBS


@pytest.mark.parametrize(("entry_count", "step_count"), [(1, 17), (17, 1)])
def test_oversized_values_fail_the_call_without_a_retry(
    server, server_cluster, entry_count, step_count
):
    entry = LOGPROBS[0] | {"token": "a" * (MAX_BUFFER_BYTES // 16)}
    server.scripts += [
        [{"content": "a", "logprobs": {"content": [entry] * entry_count}}] * step_count
    ]
    with (
        create_client(server_cluster) as client,
        pytest.raises(openai.BadRequestError, match="lower `top_logprobs`"),
    ):
        client.chat.completions.create(**CHAT_ARGUMENTS)


def test_values_and_deletions_survive_a_takeover_and_a_resize(server, start_cluster):
    cluster, has_failed = start_cluster("--server-url", server.url), threading.Event()
    arguments = CHAT_ARGUMENTS | {"extra_headers": {"X-Call-Id": "c"}}
    with create_client(cluster) as client:
        deleted = client.responses.create(model="m", input="first")
        server.scripts += [build_script(), [*build_script()[:3], has_failed, *build_script()[3:]]]
        response = client.responses.create(**RESPONSE_ARGUMENTS, previous_response_id=deleted.id)
        client.responses.delete(deleted.id)
        stream = client.chat.completions.create(**arguments, stream=True)
        chunks = [next(stream), next(stream)]
        for index in range(len(cluster.read_processes("scheduler"))):
            signal_process(cluster, "scheduler", signal.SIGKILL, index)
        has_failed.set()
        assert list_logprobs(chunk.choices[0] for chunk in (*chunks, *stream)) == LOGPROBS
        completion = client.chat.completions.create(**arguments)
        resize_cluster(cluster.data_dir, "--shards", 16)
        assert client.chat.completions.create(**arguments) == completion
        assert client.responses.retrieve(response.id) == response
        with pytest.raises(openai.NotFoundError):
            client.responses.retrieve(deleted.id)
    assert list_logprobs(completion.choices) == LOGPROBS
    assert [entry.to_dict() for entry in response.output[0].content[0].logprobs] == LOGPROBS
