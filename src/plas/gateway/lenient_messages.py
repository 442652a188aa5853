"""Reads the messages that SGLang accepts in a history. The server gets the client's own bytes."""

from typing import Any

import msgspec

from plas.protocol.chat import ChatMessage, FunctionCall, ToolCall


class _LenientFunctionCall(FunctionCall, gc=False):
    arguments: Any = "{}"

    def __post_init__(self) -> None:
        if not isinstance(self.arguments, str):
            self.arguments = msgspec.json.encode(self.arguments).decode()


class LenientToolCall(ToolCall, gc=False, kw_only=True):
    id: str | None = None  # type: ignore[assignment]
    function: _LenientFunctionCall

    def __post_init__(self) -> None:
        self.id = self.id or ""


class LenientMessage(ChatMessage, gc=False):
    tool_calls: list[LenientToolCall] | None = None  # type: ignore[assignment]
    reasoning: Any = None
    """Servers ignore a value that is not a string, such as the object of some proxies."""
    source_api: Any = None
    """Reserved: a host takes a message with this field for a `TranslatedMessage`."""

    def __post_init__(self) -> None:
        if self.source_api is not None:
            raise ValueError("the field `source_api` is reserved; remove or rename it")
        if not isinstance(self.reasoning, str):
            self.reasoning = None
