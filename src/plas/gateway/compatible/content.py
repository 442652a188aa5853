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


def build_image_part(url: str) -> JsonObject:
    return {"type": "image_url", "image_url": {"url": url}}


def append_tool_call(messages: list[ChatMessage], call_id: str, name: str, arguments: str) -> None:
    """Add the call to the last message if that is the assistant's, as one output holds both."""
    if not messages or messages[-1].role != "assistant":
        messages.append(ChatMessage("assistant", ""))
    message = messages[-1]
    if message.tool_calls is None:
        message.tool_calls = []
    message.tool_calls.append(ToolCall(call_id, FunctionCall(name, arguments)))
