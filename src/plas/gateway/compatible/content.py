"""Builds chat completions messages from the items of other APIs."""

from collections import defaultdict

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


def build_file_part(data_or_url: str, filename: str | None = None) -> JsonObject:
    name_field = {"filename": filename} if filename else {}
    return {"type": "file", "file": {"file_data": data_or_url, **name_field}}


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


class MessageBuffer(list[ChatMessage]):
    """Joins the pieces of each output once, because extending a string copies it."""

    def __init__(self) -> None:
        super().__init__()
        self._pieces: defaultdict[tuple[int, bool], list[str]] = defaultdict(list)
        """By the index of their message, and by whether they are reasoning."""

    def extend_text(self, text: str) -> None:
        """The content of the last message must be a string."""
        self._pieces[len(self) - 1, False].append(text)

    def extend_reasoning(self, text: str) -> None:
        if _open_output(self).reasoning:
            self._pieces[len(self) - 1, True].append(text)
        else:
            append_reasoning(self, text)

    def join_pieces(self) -> list[ChatMessage]:
        """Return the complete messages."""
        while self._pieces:
            (index, is_reasoning), pieces = self._pieces.popitem()
            if is_reasoning:
                append_reasoning([self[index]], "".join(pieces))
            else:
                self[index].content = f"{self[index].content}{''.join(pieces)}"
        return list(self)
