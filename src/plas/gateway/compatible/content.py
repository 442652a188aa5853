"""Builds chat completions messages from the items of other APIs."""

from plas.gateway.sampling import JsonObject
from plas.protocol.chat import ChatMessage, FunctionCall, ToolCall

Part = str | JsonObject
"""Text, or another content part in chat completions format."""


def join_parts(parts: list[Part]) -> str | list[JsonObject]:
    """Return text as a string, so that a string and a list of one text part are the same prompt."""
    texts = [part for part in parts if isinstance(part, str)]
    if len(texts) == len(parts):
        return "\n".join(texts)
    return [{"type": "text", "text": part} if isinstance(part, str) else part for part in parts]


def build_image_part(url: str, detail: str | None = None) -> JsonObject:
    image = {"url": url} if detail in (None, "auto") else {"url": url, "detail": detail}
    return {"type": "image_url", "image_url": image}


def _open_output(messages: list[ChatMessage]) -> ChatMessage:
    """Return the last message if it is the assistant's, and otherwise append an empty one."""
    if not messages or messages[-1].role != "assistant":
        messages.append(ChatMessage("assistant", ""))
    return messages[-1]


def append_tool_call(messages: list[ChatMessage], call_id: str, name: str, arguments: str) -> None:
    message = _open_output(messages)
    if message.tool_calls is None:
        message.tool_calls = []
    message.tool_calls.append(ToolCall(call_id, FunctionCall(name, arguments)))


def append_reasoning(messages: list[ChatMessage], text: str) -> None:
    message = _open_output(messages)
    message.reasoning = message.reasoning_content = (message.reasoning or "") + text
