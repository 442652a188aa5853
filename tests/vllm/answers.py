"""Sends one request in each API, and reads the response as a stock client does."""

import json
import re
import secrets
from typing import Any, NamedTuple

from tests.engine.mock_server import merge_events

MODEL = "simulated"
THINKING_OPTIONS = {"thinking": True, "enable_thinking": True, "reasoning_effort": "high"}


class Case(NamedTuple):
    output: str
    """What the model writes."""
    tools: list[dict[str, Any]] | None = None
    max_tokens: int = 1000
    options: dict[str, Any] = {}
    """Further parameters of chat completions."""

    def build_body(self):
        # A new salt leaves nothing cached, so that the usage does not depend on earlier requests.
        return {
            "model": MODEL,
            "messages": [{"role": "user", "content": f"Answer.<reply>{self.output}"}],
            "max_tokens": self.max_tokens,
            "cache_salt": secrets.token_hex(8),
            "chat_template_kwargs": THINKING_OPTIONS,
            **({"tools": self.tools} if self.tools else {}),
            **self.options,
        }


def post_request(client, url, body):
    """Return the status, and the events of a stream or else the whole response as one event."""
    response = client.post(url, json=body)
    if not response.headers["content-type"].startswith("text/event-stream"):
        return response.status_code, [response.json()]
    lines = response.text.split("\n")
    return 200, [json.loads(line[6:]) for line in lines if line.startswith("data: {")]


def describe_error(status, events):
    """Return a failure, or None. A stream that has started reports it as an event."""
    if status != 200 or events[-1].get("error") or events[-1].get("type") == "response.failed":
        return {"error_status": status}
    return None


def describe_message(message):
    functions = [tool_call["function"] for tool_call in message.get("tool_calls") or ()]
    return {
        "content": message.get("content") or "",
        "reasoning": message.get("reasoning") or "",
        "tool_calls": [(function["name"], function["arguments"]) for function in functions],
    }


def remove_nulls(value):
    if not isinstance(value, dict):
        return value
    return {name: remove_nulls(item) for name, item in value.items() if item is not None}


def request_chat(client, url, case, is_streamed):
    body = case.build_body()
    if is_streamed:
        body |= {"stream": True, "stream_options": {"include_usage": True}}
    status, events = post_request(client, f"{url}/v1/chat/completions", body)
    if error := describe_error(status, events):
        return error
    response = merge_events(events) if is_streamed else events[0]
    (choice,) = response["choices"]
    return describe_message(choice["message"]) | {
        "has_null_content": choice["message"].get("content") is None,
        "finish_reason": choice["finish_reason"],
        "usage": remove_nulls(response["usage"]),
    }


def request_native(client, url, case, _is_streamed):
    body = case.build_body()
    del body["cache_salt"]
    call_url = f"{url}/v1/programs/{secrets.token_hex(8)}/calls/c?wait_s=60"
    call = client.put(call_url, json=body).raise_for_status().json()
    if call["status"] == "failed":
        return {"error_status": int(re.search(r"HTTP (\d+)", call["error"])[1])}
    usage = call["usage"]
    return describe_message(call["output"]) | {
        "finish_reason": call["finish_reason"],
        "usage": (usage["prompt_tokens"], usage["output_tokens"]),
    }


def convert_to_native(answer):
    usage = answer["usage"]
    names = ("content", "reasoning", "tool_calls", "finish_reason")
    return {name: answer[name] for name in names} | {
        "usage": (usage["prompt_tokens"], usage["completion_tokens"])
    }


def decode_input(arguments):
    try:
        value = json.loads(arguments or "{}")
    except ValueError:
        value = None
    return value if isinstance(value, dict) else {"invalid_json": arguments}


def request_message(client, url, case, is_streamed):
    body = case.build_body() | {"stream": is_streamed}
    if case.tools:
        functions = [tool["function"] for tool in case.tools]
        body["tools"] = [
            {"name": function["name"], "input_schema": function["parameters"]}
            for function in functions
        ]
    status, events = post_request(client, f"{url}/v1/messages", body)
    if error := describe_error(status, events):
        return error
    message = merge_message_events(events) if is_streamed else events[0]
    blocks, usage = message["content"], message["usage"]
    # A stream reports at least one of these tokens as `input_tokens`.
    usage["input_tokens"] += usage.pop("cache_creation_input_tokens")
    return {
        "content": "".join(block.get("text", "") for block in blocks),
        "reasoning": "".join(block.get("thinking", "") for block in blocks),
        "tool_calls": [(block["name"], block["input"]) for block in blocks if "input" in block],
        "finish_reason": message["stop_reason"],
        "usage": usage,
    }


def merge_message_events(events):
    blocks, open_index = [], None
    for event in events:
        if event["type"] == "content_block_start":
            open_index = len(blocks)
            blocks.append(event["content_block"])
        elif event["type"] == "content_block_delta":
            assert event["index"] == open_index
            name, text = list(event["delta"].items())[-1]
            blocks[-1][name] = blocks[-1].get(name, "") + text
    for block in blocks:
        if "input" in block:
            block["input"] = decode_input(block.get("partial_json"))
    return {"content": blocks, **events[-2]["delta"], "usage": events[-2]["usage"]}


def convert_to_message(answer):
    usage = answer["usage"]
    stop_reason = "tool_use" if answer["tool_calls"] else "end_turn"
    return {
        "content": answer["content"],
        "reasoning": answer["reasoning"],
        "tool_calls": [(name, decode_input(arguments)) for name, arguments in answer["tool_calls"]],
        "finish_reason": "max_tokens" if answer["finish_reason"] == "length" else stop_reason,
        "usage": {
            "input_tokens": usage["prompt_tokens"],
            "cache_read_input_tokens": 0,
            "output_tokens": usage["completion_tokens"],
        },
    }


def request_response(client, url, case, is_streamed):
    body = case.build_body() | {"stream": is_streamed}
    body["input"], body["max_output_tokens"] = body.pop("messages"), body.pop("max_tokens")
    if case.tools:
        body["tools"] = [{"type": "function", **tool["function"]} for tool in case.tools]
    status, events = post_request(client, f"{url}/v1/responses", body)
    if error := describe_error(status, events):
        return error
    response = events[-1]["response"] if is_streamed else events[0]
    items, usage = response["output"], response["usage"]
    if is_streamed:
        done_events = [event for event in events if event["type"] == "response.output_item.done"]
        assert [event["item"] for event in done_events] == items

    def join_parts(item_type):
        return "".join(item["content"][0]["text"] for item in items if item["type"] == item_type)

    return {
        "content": join_parts("message"),
        "reasoning": join_parts("reasoning"),
        "tool_calls": [(item["name"], item["arguments"]) for item in items if "arguments" in item],
        "finish_reason": response["status"],
        "usage": (usage["input_tokens"], usage["output_tokens"]),
        "reasoning_tokens": usage["output_tokens_details"]["reasoning_tokens"],
    }


def convert_to_response(answer):
    details = answer["usage"].get("completion_tokens_details", {})
    return convert_to_native(answer) | {
        "finish_reason": "incomplete" if answer["finish_reason"] == "length" else "completed",
        "reasoning_tokens": details.get("reasoning_tokens", 0),
    }
