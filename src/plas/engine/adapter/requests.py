"""Builds the chat completions request of an attempt, and bounds its token count."""

from typing import Any, Literal

import msgspec

from plas.protocol.calls import PromptPart
from plas.protocol.chat import TOOLS_ROLE, ChatMessage, decode_tool_calls, decompress_content
from plas.protocol.engines import Sampling

ServerKind = Literal["vllm", "sglang", "llama.cpp", "generic"]

# What a chat template can add: a default system prompt with instructions for tools, and markers
# around each message. The JSON punctuation of the messages is counted on top of these.
TEMPLATE_TOKENS = 2048
MESSAGE_TEMPLATE_TOKENS = 32
# A template can print JSON with indentation and with escapes for non-ASCII characters.
RENDERED_JSON_RATIO = 3
RENDERED_OPTIONS = ("tools", "response_format", "chat_template_kwargs")
NESTING_MARGIN = 100

_messages_decoder = msgspec.json.Decoder(list[ChatMessage])


class Conversation(msgspec.Struct):
    messages: list[ChatMessage]
    tools: Any = None


def assemble_conversation(parts: list[PromptPart]) -> Conversation:
    conversation = Conversation([])
    for part in parts:
        content = decompress_content(part.content)
        for message in _messages_decoder.decode(content):
            if message.role == TOOLS_ROLE:
                conversation.tools = message.content
            else:
                conversation.messages.append(message)
        if part.output is not None:
            tool_calls = decode_tool_calls(part.output.tool_calls) or None
            conversation.messages.append(ChatMessage("assistant", part.output.text, tool_calls))
    return conversation


def check_nesting(conversation: Conversation, sampling: Sampling) -> None:
    """Raise `RecursionError` if a deeper call stack could fail to decode or encode the request."""
    value: Any = (conversation, _decode_options(sampling))
    for _ in range(NESTING_MARGIN):
        value = [value]
    msgspec.json.encode(value)


def bound_prompt_tokens(body: dict[str, Any], context_tokens: int) -> int:
    """Return an upper bound of the server's prompt token count for the request `body`.

    A token covers at least one byte of text. The size of a media part bounds nothing, so only the
    server's context length, `context_tokens`, limits a prompt that has one.
    """
    messages: list[ChatMessage] = body["messages"]
    for message in messages:
        if isinstance(message.content, list) and any(
            part.get("type") != "text" for part in message.content
        ):
            return context_tokens
    json_values = [body.get(name) for name in RENDERED_OPTIONS]
    json_values += [message.tool_calls for message in messages if message.tool_calls]
    text_bytes = len(msgspec.json.encode(messages))
    text_bytes += RENDERED_JSON_RATIO * len(msgspec.json.encode(json_values))
    template_tokens = TEMPLATE_TOKENS + MESSAGE_TEMPLATE_TOKENS * len(messages)
    return min(context_tokens, text_bytes + template_tokens)


class RequestBuilder(msgspec.Struct, frozen=True):
    """Knows the parameters in which the kinds of servers differ."""

    kind: ServerKind
    model: str

    def can_continue(self, sampling: Sampling) -> bool:
        """Whether a partial output can be continued. A grammar would restart in its middle."""
        try:
            options = _decode_options(sampling)
        except RecursionError:  # The attempt will fail in `check_nesting`.
            return False
        return (
            self.kind != "generic"
            and options.get("response_format") in (None, {"type": "text"})
            and options.get("tool_choice") in (None, "auto", "none")
        )

    def build_body(
        self,
        conversation: Conversation,
        sampling: Sampling,
        max_tokens: int,
        partial_text: str,
        rank: int,
        cache_salt: str | None,
    ) -> dict[str, Any]:
        """A lower `rank` is more urgent. Requests with different `cache_salt` share no cache."""
        body: dict[str, Any] = _decode_options(sampling) | {
            "model": self.model,
            "messages": list(conversation.messages),
            "max_tokens": max_tokens,
            "stream": True,
            "stream_options": {"include_usage": True},
        }
        if conversation.tools:
            body["tools"] = conversation.tools
        else:
            body.pop("tool_choice", None)
            body.pop("parallel_tool_calls", None)
        if sampling.ignore_eos:
            body["ignore_eos"] = True
        if body.pop("continue_final_message", False) and self.kind != "generic":
            partial_text = _pop_assistant_text(body["messages"]) + partial_text
        if partial_text:
            body["messages"].append(ChatMessage("assistant", partial_text))
            body |= {"continue_final_message": True, "add_generation_prompt": False}
        if self.kind in ("vllm", "sglang"):
            body["priority"] = rank if self.kind == "vllm" else -rank
            body["stream_options"]["continuous_usage_stats"] = True
            if cache_salt is not None:
                body["cache_salt"] = cache_salt
        elif self.kind == "llama.cpp" and cache_salt is not None:
            body["cache_prompt"] = False  # It cannot partition its cache.
        return body


def _pop_assistant_text(messages: list[ChatMessage]) -> str:
    """Remove a final assistant message that is only text, and return the text."""
    match messages:
        case [*_, ChatMessage(role="assistant", content=str(text), tool_calls=None)]:
            messages.pop()
            return text
    return ""


def _decode_options(sampling: Sampling) -> dict[str, Any]:
    """Gateways admit no option, such as `n`, that multiplies the work."""
    return msgspec.json.decode(sampling.options or b"{}", type=dict[str, Any])
