"""Finishes a translated prompt as the server's own Messages or Responses route would.

Each step takes and returns decoded chat messages. See journal/gateway-prompt-fidelity.md.
"""

import operator
from collections.abc import Iterator
from itertools import chain
from typing import Any

import msgspec

from plas.engine.adapter.conversation import AdaptedPrefix, Conversation, InvalidPromptError
from plas.engine.adapter.server_info import ServerInfo
from plas.protocol.chat import ChatMessage
from plas.protocol.translation import (
    SYSTEM_SEPARATOR,
    ToolChange,
    TranslatedMessage,
    is_json_object,
)

_Object = dict[str, Any]

_HOST_FIELDS = TranslatedMessage.__struct_fields__[len(ChatMessage.__struct_fields__) :]
_OUTLINE_FIELDS: tuple[str, ...] = ("reasoning_effort", "tool_changes")
_INPUT_ROLES = ("user", "tool")
_encode = msgspec.json.encode


def adapt_conversation(conversation: Conversation, info: ServerInfo) -> Conversation:
    """Return a copy without the fields of `TranslatedMessage`. Raises `InvalidPromptError`."""
    if not conversation.needs_adaptation:
        options = conversation.options | _collect_options([], conversation, info)
        return msgspec.structs.replace(conversation, options=options)
    prefix = conversation.adapted_prefix
    messages = _remove_cleared_messages(_update_prefix(prefix, conversation.messages, info))
    outlines = msgspec.json.decode(prefix.outlines) + messages
    return msgspec.structs.replace(
        conversation,
        options=conversation.options | _collect_options(outlines, conversation, info),
        tools=_apply_tool_changes(conversation.tools, outlines, info),
        messages=prefix.adapted_messages + _adapt_messages(messages, info),
    )


def _update_prefix(
    prefix: AdaptedPrefix, items: list[msgspec.Raw], info: ServerInfo
) -> list[_Object]:
    """Make `prefix` cover the `items` before their last turn, and return the other messages.

    No step looks across the start of a turn, so a follow-up need not adapt its history again.
    """
    traits = (info.kind, info.rejects_images, info.renders_inline_system)
    is_reusable = traits == prefix.server_traits and all(map(operator.is_, prefix.items, items))
    groups = _decode_items(items[len(prefix.items) :]) if is_reusable else []
    if not (starts := _find_turn_starts(groups)) or (prefix.items and starts[0]):
        groups = _decode_items(items) if prefix.items or not groups else groups
        prefix.items, prefix.adapted_messages, prefix.outlines = [], [], b"[]"
        prefix.server_traits, starts = traits, _find_turn_starts(groups)
    end = starts[-1] if starts else 0
    messages = [item for item in chain(*groups[:end]) if not item.get("is_turn_scoped")]
    if not messages or messages[-1]["role"] == "assistant":
        return list(chain(*groups))
    outlines = _encode(_outline_messages(msgspec.json.decode(prefix.outlines) + messages))
    prefix.adapted_messages += _adapt_messages(messages, info)
    prefix.items += items[len(prefix.items) : len(prefix.items) + end]
    prefix.outlines = outlines
    return list(chain(*groups[end:]))


def _decode_items(items: list[msgspec.Raw]) -> list[list[_Object]]:
    return [msgspec.json.decode(b"[%b]" % item) for item in items]


def _find_turn_starts(groups: list[list[_Object]]) -> list[int]:
    """Return the index of each group that starts with an output, which an input follows."""
    indexes, has_input = [], False
    for index, group in reversed(list(enumerate(groups))):
        has_input = has_input or any(message["role"] in _INPUT_ROLES for message in group)
        if has_input and group[0]["role"] == "assistant" and not group[0].get("is_turn_scoped"):
            indexes.append(index)
    return indexes[::-1]


def _outline_messages(messages: list[_Object]) -> list[_Object]:
    """Keep what `_collect_options` and `_apply_tool_changes` read."""
    outlines, has_messages_api = [], False
    for message in messages:
        api, parts = message.get("source_api"), message.get("content")
        outline = {key: message[key] for key in _OUTLINE_FIELDS if key in message}
        parts = parts if api and isinstance(parts, list) else ()
        if references := [part for part in parts if part.get("type") == "tool_reference"]:
            outline["content"] = references
        if outline or (api == "messages" and not has_messages_api):
            outlines.append(outline | {"source_api": api})
            has_messages_api |= api == "messages"
    return outlines


def _adapt_messages(messages: list[_Object], info: ServerInfo) -> list[msgspec.Raw]:
    messages = list(_adapt_tool_results(messages, info))
    messages = _place_system_messages(_adapt_outputs(messages, info), info)
    for message in messages:
        if message.get("source_api"):
            for name in _HOST_FIELDS:
                if (name, info.kind) != ("phase", "sglang"):
                    message.pop(name, None)
    return [msgspec.Raw(_encode(message)) for message in messages]


def _remove_cleared_messages(messages: list[_Object]) -> list[_Object]:
    inputs = [index for index, item in enumerate(messages) if item["role"] in _INPUT_ROLES]
    end = inputs[-1] if inputs else 0
    return [item for item in messages[:end] if not item.get("is_turn_scoped")] + messages[end:]


def _collect_options(
    messages: list[_Object], conversation: Conversation, info: ServerInfo
) -> dict[str, msgspec.Raw]:
    options = {}
    for message in messages:
        if effort := message.get("reasoning_effort"):
            options["reasoning_effort"] = msgspec.Raw(_encode(effort))
    if conversation.disables_thinking:
        has_effort = "reasoning_effort" in options | conversation.options
        # `output_config.effort` takes precedence on SGLang, and `thinking` on vLLM.
        if info.disabled_thinking_effort and not (has_effort and info.kind == "sglang"):
            options["reasoning_effort"] = msgspec.Raw(_encode(info.disabled_thinking_effort))
        return options
    is_messages_call = any(message.get("source_api") == "messages" for message in messages)
    if info.kind == "sglang" and is_messages_call and "stop" in conversation.options:
        options["ignore_stop_in_reasoning"] = msgspec.Raw(b"true")
    return options


def _apply_tool_changes(
    encoded_tools: msgspec.Raw | None, messages: list[_Object], info: ServerInfo
) -> msgspec.Raw | None:
    """Return the tools that apply at the end of the prompt, since a template takes one list."""
    changes: list[ToolChange] = []
    revealed_names = set()
    for message in filter(lambda message: message.get("source_api"), messages):
        changes += msgspec.convert(message.get("tool_changes", ()), list[ToolChange])
        if isinstance(parts := message.get("content"), list) and not _has_reference_parts(info):
            revealed_names |= {part["name"] for part in parts if part["type"] == "tool_reference"}
    if not (changes or revealed_names):
        return encoded_tools
    tools = {tool["function"]["name"]: tool for tool in msgspec.json.decode(encoded_tools or b"[]")}
    removed_names = set()
    for change in changes:
        if change.is_removal:
            removed_names.add(change.name)
            continue
        removed_names.discard(change.name)
        if change.definition is not None:
            tools[change.name] = change.definition
        elif change.name in tools:
            revealed_names.add(change.name)
        else:
            raise InvalidPromptError(f"`tool_addition` names {change.name!r}, which `tools` lacks")
    for name in revealed_names & tools.keys():
        tools[name]["function"].pop("defer_loading", None)
    offered_tools = [tool for name, tool in tools.items() if name not in removed_names]
    return msgspec.Raw(_encode(offered_tools)) if offered_tools else None


def _has_reference_parts(info: ServerInfo) -> bool:
    return info.kind in ("vllm", "sglang")


def _adapt_tool_results(messages: list[_Object], info: ServerInfo) -> Iterator[_Object]:
    """Give each part a form that the server accepts, or a rejection would end the conversation."""
    images: list[_Object] = []
    for message in messages:
        if images and message["role"] not in ("tool", "system"):
            yield {"role": "user", "content": images}
            images = []
        api, parts = message.get("source_api"), message.get("content")
        if not api or message["role"] in ("user", "system") or not isinstance(parts, list):
            yield message
            continue
        kept_parts, references = [], []
        for part in parts:
            part_type = part["type"]
            if part_type == "tool_reference" and _has_reference_parts(info):
                references.append({"type": part_type, "name": part["name"]})
            elif part_type == "image_url" and (info.kind, api) == ("vllm", "messages"):
                images.append(part)  # Many templates render only the text of a tool message.
            elif part_type == "image_url" and (api == "messages" or not info.rejects_images):
                kept_parts.append(part)
            else:
                kept_parts.append({"type": "text", "text": _describe_part(part)})
        is_text = all(part["type"] == "text" for part in kept_parts)
        content = "\n".join(part["text"] for part in kept_parts) if is_text else kept_parts
        if content or not references or info.kind == "vllm":
            yield message | {"content": content}
        if references:  # Templates expand them only at the start of a message.
            yield message | {"content": references}
    if images:
        yield {"role": "user", "content": images}


def _describe_part(part: _Object) -> str:
    """Return the text of `part`, or a note that tells the model what it has not received."""
    if part["type"] == "image_url":
        return "[An image was omitted here, because the model cannot read images.]"
    if part["type"] == "file":
        file = part["file"]
        url = file["file_data"] if file.get("file_data", "").startswith("http") else ""
        name = file.get("filename") or file.get("file_id") or url
        suffix = f" ({name})" if name else ""
        return f"[A file{suffix} was omitted here, because the model cannot read files.]"
    return str(part["text"])


def _adapt_outputs(messages: list[_Object], info: ServerInfo) -> list[_Object]:
    """Servers reject invalid arguments, and SGLang makes one message of consecutive outputs."""
    adapted: list[_Object] = []
    for message in messages:
        if message["role"] == "assistant" and message.get("source_api") == "responses":
            for tool_call in message.get("tool_calls", ()):
                if not is_json_object(tool_call["function"]["arguments"]):
                    tool_call["function"]["arguments"] = "{}"
            previous = adapted[-1] if adapted else {}
            is_same_output = previous.get("role") == "assistant" and "tool_calls" not in previous
            is_same_output &= previous.get("phase") == message.get("phase")
            if info.kind == "sglang" and is_same_output and "reasoning" not in message:
                message["content"] = _join_contents(previous.get("content"), message["content"])
                message = adapted.pop() | message
        adapted.append(message)
    return adapted


def _place_system_messages(messages: list[_Object], info: ServerInfo) -> list[_Object]:
    """Keep each one near its position, so that the prompt's cached prefix stays valid."""
    placed: list[_Object] = []
    pending: list[_Object] = []
    for message in messages:
        if message["role"] == "system" and message.get("source_api"):
            if message.get("content"):
                pending.append(message)
        elif message["role"] == "tool":  # Nothing may separate results from their tool calls.
            placed.append(message)
        else:
            _insert_system_messages(placed, pending, message, info)
            placed.append(message)
            pending = []
    _insert_system_messages(placed, pending, None, info)
    return placed


def _insert_system_messages(
    placed: list[_Object], pending: list[_Object], following: _Object | None, info: ServerInfo
) -> None:
    """Add `pending` between the last of `placed` and `following`, or to one of those."""
    if not pending:
        return
    previous_role = placed[-1]["role"] if placed else None
    contents = [message["content"] for message in pending]
    notes = [f"<system>{item}</system>" if isinstance(item, str) else item for item in contents]
    if previous_role is None:
        placed.append({"role": "system", "content": _join_contents(*contents)})
    elif previous_role == "system":
        placed[-1]["content"] = _join_contents(placed[-1]["content"], *contents)
    elif info.renders_inline_system:
        placed += pending
    elif previous_role == "user" or (previous_role == "tool" and info.kind != "generic"):
        placed[-1]["content"] = _join_contents(placed[-1]["content"], *notes)
    elif following is not None and following["role"] == "user":
        following["content"] = _join_contents(*notes, following["content"])
    else:
        placed.append({"role": "user", "content": _join_contents(*contents)})


def _join_contents(*contents: str | list[_Object] | None) -> str | list[_Object]:
    parts: list[_Object] = []
    for content in filter(None, contents):
        parts += [{"type": "text", "text": content}] if isinstance(content, str) else content
    if any(isinstance(content, list) for content in contents):
        return parts
    return SYSTEM_SEPARATOR.join(part["text"] for part in parts)
