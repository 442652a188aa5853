"""Compares the log probabilities and token IDs of a server with those through plas."""

import secrets
from collections import defaultdict

import openai
import pytest

from tests.engine.helpers import wait_until
from tests.gateway.test_stored_responses import check_input_token_counts

INCLUDE = ["message.output_text.logprobs"]


def describe_logprobs(entries):
    """The two APIs differ in optional fields."""
    return [
        (entry.token, entry.logprob, [(top.token, top.logprob) for top in entry.top_logprobs])
        for entry in entries
    ]


def request_chat(client, arguments, extra_body, call_id=""):
    """Return the text, the log probabilities, and the IDs of the prompt and the output."""
    headers = {"X-Call-Id": call_id} if call_id else {}
    arguments = arguments | {"extra_body": extra_body, "extra_headers": headers}
    result = client.chat.completions.create(**arguments)
    text, logprobs, prompt_ids, token_ids = "", [], [], []
    for chunk in result if arguments["stream"] else [result]:
        fields = {}
        for choice in chunk.choices:
            text += (choice.delta if arguments["stream"] else choice.message).content or ""
            logprobs += choice.logprobs.content if choice.logprobs else ()
            fields = choice.model_extra
        token_ids += fields.get("token_ids") or fields.get("response_token_ids") or ()
        prompt_ids += (
            chunk.model_extra.get("prompt_token_ids") or fields.get("prompt_token_ids") or ()
        )
    return text, [entry.to_dict() for entry in logprobs], prompt_ids, token_ids


def compare_chat(direct, through_plas, model, text):
    """Return the number of log probabilities in the server's own stream."""
    arguments = {"model": model, "messages": [{"role": "user", "content": text}], "temperature": 0}
    arguments |= {"max_tokens": 12, "logprobs": True, "top_logprobs": 3}

    def build_options():
        """Without a cached prefix, a server computes the same values each time."""
        return {"return_token_ids": True, "cache_salt": secrets.token_hex(8)}

    expected = request_chat(direct, arguments | {"stream": False}, build_options())
    assert len(expected[1]) == len(expected[3]) > 3 and expected[2]
    for is_streamed in (False, True):
        if is_streamed:  # SGLang's stream has no IDs, and can lack the value of the last token.
            options = build_options() | {"return_token_ids": False}
            expected = (
                *request_chat(direct, arguments | {"stream": True}, options)[:2],
                *expected[2:],
            )
        options, call_id = build_options(), secrets.token_hex(8)
        for is_read_streamed in (is_streamed, not is_streamed):  # The second one is a repeat.
            request = arguments | {"stream": is_read_streamed}
            actual = request_chat(through_plas, request, options, call_id)
            assert actual == expected, (is_streamed, is_read_streamed, actual, expected)
    with through_plas.chat.completions.stream(**arguments, extra_body=build_options()) as stream:
        logprobs = stream.get_final_completion().choices[0].logprobs.content
    assert [entry.to_dict() for entry in logprobs] == expected[1]
    return len(logprobs)


def compare_responses(direct, through_plas, model, text, streamed_count):
    def create_response(client, **fields):
        return client.responses.create(
            **{"model": model, "input": text, "temperature": 0, "max_output_tokens": 16},
            **{"include": INCLUDE, "top_logprobs": 2, **fields},
            extra_body={"cache_salt": secrets.token_hex(8)},
        )

    def get_logprobs(response):
        return describe_logprobs(response.output[-1].content[0].logprobs)

    expected = get_logprobs(create_response(direct))
    assert len(expected) > 3
    assert get_logprobs(create_response(through_plas)) == expected
    expected = expected[:streamed_count]
    events = list(create_response(through_plas, stream=True))
    deltas = [event for event in events if event.type == "response.output_text.delta"]
    assert describe_logprobs(entry for delta in deltas for entry in delta.logprobs) == expected
    assert get_logprobs(events[-1].response) == expected
    response = events[-1].response
    assert through_plas.responses.retrieve(response.id) == response
    through_plas.responses.delete(response.id)
    with pytest.raises(openai.NotFoundError):
        through_plas.responses.retrieve(response.id)


def request_text(client, arguments, call_id=""):
    """Return the sum of the choices of a text completion, and its token counts."""
    headers, total = {"X-Call-Id": call_id} if call_id else {}, defaultdict(list)
    options = {"stream_options": {"include_usage": True}} if arguments["stream"] else {}
    result = client.completions.create(**arguments, **options, extra_headers=headers)
    for chunk in result if arguments["stream"] else [result]:
        for choice in chunk.to_dict()["choices"]:
            for name in ("text", "finish_reason", "token_ids", "prompt_token_ids"):
                total[name] += choice.get(name) or ()
            for name, column in (choice.get("logprobs") or {}).items():
                total[name] += column
    return total | {"usage": (chunk.usage.prompt_tokens, chunk.usage.completion_tokens)}


def compare_text_completions(direct, through_plas, model, text):
    def build_arguments(prompt, is_streamed, logprob_count):
        options = {"return_token_ids": True, "cache_salt": secrets.token_hex(8)}
        arguments = {"model": model, "prompt": prompt, "temperature": 0, "extra_body": options}
        return arguments | {"stream": is_streamed, "logprobs": logprob_count}

    prompt_ids = request_text(direct, build_arguments(text, False, 0))["prompt_token_ids"]
    for case in (
        (text, False, 2),
        ([text], True, 0),
        (prompt_ids, True, 2),
        ([prompt_ids], False, 0),
    ):
        expected = request_text(direct, build_arguments(*case))
        assert len(expected["token_logprobs"]) > 3 and expected["token_ids"]
        arguments, call_id = build_arguments(*case), secrets.token_hex(8)
        for is_streamed in (case[1], not case[1]):  # The second one is a repeat.
            actual = request_text(through_plas, arguments | {"stream": is_streamed}, call_id)
            assert actual == expected, (case, is_streamed, actual, expected)
    for prompt in ("one two " * 100_000, prompt_ids[:1] * 200_000):
        with pytest.raises(openai.BadRequestError, match="maximum context length is exceeded"):
            through_plas.completions.create(model=model, prompt=prompt)


def compare_token_data(server_url, cluster_url, text):
    """The answer to `text` must be deterministic. This also checks `input_tokens`."""
    with (
        openai.OpenAI(base_url=f"{server_url}/v1", api_key="unused") as direct,
        openai.OpenAI(base_url=f"{cluster_url}/v1", api_key="unused") as through_plas,
    ):
        model = direct.models.list().data[0].id
        wait_until(lambda: model in [item.id for item in through_plas.models.list()])
        streamed_count = compare_chat(direct, through_plas, model, text)
        compare_responses(direct, through_plas, model, text, streamed_count)
        compare_text_completions(direct, through_plas, model, text)
        check_input_token_counts(through_plas, model)
