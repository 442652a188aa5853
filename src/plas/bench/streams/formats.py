"""The requests and events of a stock agent, in each API that streams."""

import abc
from typing import Any, Literal

import msgspec

from plas.bench.streams.answers import TOOL_ARGUMENTS, TOOL_NAME

StreamApi = Literal["chat", "messages", "responses"]
JsonObject = dict[str, Any]

_ARGUMENTS = msgspec.json.encode(TOOL_ARGUMENTS).decode()
_SCHEMA = {"type": "object", "properties": {"command": {"type": "string"}}}


class Output(msgspec.Struct):
    """What a stream has delivered so far."""

    text: str = ""
    tool_call_id: str = ""
    is_complete: bool = False


class ApiFormat(abc.ABC):
    path: str
    array_name: str
    limit_name = "max_tokens"

    @abc.abstractmethod
    def build_fields(self, tools: list[JsonObject]) -> JsonObject:
        """`tools` have a `name` and a `description`."""

    @abc.abstractmethod
    def build_turn(self, output: Output, result: str) -> list[JsonObject]:
        """Return the items of `output`, and that of its tool call's `result`."""

    @abc.abstractmethod
    def apply_event(self, output: Output, event: JsonObject) -> None: ...


class _ChatFormat(ApiFormat):
    path, array_name = "/v1/chat/completions", "messages"

    def build_fields(self, tools: list[JsonObject]) -> JsonObject:
        functions = [tool | {"parameters": _SCHEMA} for tool in tools]
        return {"tools": [{"type": "function", "function": function} for function in functions]}

    def build_turn(self, output: Output, result: str) -> list[JsonObject]:
        function = {"name": TOOL_NAME, "arguments": _ARGUMENTS}
        tool_call = {"id": output.tool_call_id, "type": "function", "function": function}
        return [
            {"role": "assistant", "content": output.text, "tool_calls": [tool_call]},
            {"role": "tool", "tool_call_id": output.tool_call_id, "content": result},
        ]

    def apply_event(self, output: Output, event: JsonObject) -> None:
        for choice in event.get("choices", ()):
            output.text += choice["delta"].get("content") or ""
            for tool_call in choice["delta"].get("tool_calls", ()):
                output.tool_call_id += tool_call.get("id", "")
            output.is_complete |= choice["finish_reason"] == "tool_calls"


class _MessagesFormat(ApiFormat):
    path, array_name = "/v1/messages", "messages"

    def build_fields(self, tools: list[JsonObject]) -> JsonObject:
        return {"tools": [tool | {"input_schema": _SCHEMA} for tool in tools]}

    def build_turn(self, output: Output, result: str) -> list[JsonObject]:
        tool_use = {"id": output.tool_call_id, "name": TOOL_NAME, "input": TOOL_ARGUMENTS}
        blocks = [{"type": "text", "text": output.text}, {"type": "tool_use", **tool_use}]
        tool_result = {"type": "tool_result", "tool_use_id": output.tool_call_id, "content": result}
        return [
            {"role": "assistant", "content": blocks},
            {"role": "user", "content": [tool_result]},
        ]

    def apply_event(self, output: Output, event: JsonObject) -> None:
        output.text += event.get("delta", {}).get("text", "")
        output.tool_call_id += event.get("content_block", {}).get("id", "")
        output.is_complete |= event["type"] == "message_stop"


class _ResponsesFormat(ApiFormat):
    path, array_name, limit_name = "/v1/responses", "input", "max_output_tokens"

    def build_fields(self, tools: list[JsonObject]) -> JsonObject:
        functions = [tool | {"type": "function", "parameters": _SCHEMA} for tool in tools]
        return {"tools": functions, "store": False}

    def build_turn(self, output: Output, result: str) -> list[JsonObject]:
        call_id = output.tool_call_id
        return [
            {"role": "assistant", "content": [{"type": "output_text", "text": output.text}]},
            {
                "type": "function_call",
                "call_id": call_id,
                "name": TOOL_NAME,
                "arguments": _ARGUMENTS,
            },
            {"type": "function_call_output", "call_id": call_id, "output": result},
        ]

    def apply_event(self, output: Output, event: JsonObject) -> None:
        if event["type"] == "response.output_text.delta":
            output.text += event["delta"]
        elif event["type"] == "response.output_item.added":
            output.tool_call_id += event["item"].get("call_id", "")
        output.is_complete |= event["type"] == "response.completed"


FORMATS: dict[StreamApi, ApiFormat] = {
    "chat": _ChatFormat(),
    "messages": _MessagesFormat(),
    "responses": _ResponsesFormat(),
}
