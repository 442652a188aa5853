"""Prepares the translated messages of a Messages or Responses call for the engine host.

This follows the hashing of a prompt, so it changes neither a call's identity nor its shard.
"""

import msgspec

from plas.protocol.chat import ChatMessage
from plas.protocol.translation import SYSTEM_SEPARATOR, SourceApi, TranslatedMessage, is_json_object

_CHAT_FIELD_COUNT = len(ChatMessage.__struct_fields__)


def prepare_messages(
    messages: list[ChatMessage], api: SourceApi, is_opening: bool, has_stop: bool
) -> bool:
    """Join the leading system messages, and set each `TranslatedMessage.source_api`.

    Return whether `messages` changed.
    """
    has_changed = is_opening and _join_system_messages(messages)
    previous_role = "" if is_opening else "user"
    for index, message in enumerate(messages):
        # SGLang's Messages route does not match stop sequences in reasoning.
        needs_stop_option = has_stop and api == "messages" and index == len(messages) - 1
        if needs_stop_option or _depends_on_server(message, previous_role, api):
            messages[index] = marked = TranslatedMessage(*msgspec.structs.astuple(message))
            marked.source_api, has_changed = api, True
        previous_role = message.role
    return has_changed


def _join_system_messages(messages: list[ChatMessage]) -> bool:
    texts = []
    for message in messages:
        if message.role != "system" or not isinstance(message.content, str):
            break
        if _has_host_fields(message):
            break
        texts.append(message.content)
    if len(texts) > 1:
        messages[: len(texts)] = [ChatMessage("system", SYSTEM_SEPARATOR.join(texts))]
    return len(texts) > 1


def _has_host_fields(message: ChatMessage) -> bool:
    return any(msgspec.structs.astuple(message)[_CHAT_FIELD_COUNT:])


def _depends_on_server(message: ChatMessage, previous_role: str, api: SourceApi) -> bool:
    if _has_host_fields(message):
        return True
    if message.role == "system":
        return bool(previous_role) or (api == "messages" and not message.content)
    if message.role == "assistant" and api == "responses":
        functions = [tool_call.function for tool_call in message.tool_calls or ()]
        if not all(is_json_object(function.arguments) for function in functions):
            return True
        if previous_role == "assistant":
            return True
    return message.role != "user" and isinstance(message.content, list)
