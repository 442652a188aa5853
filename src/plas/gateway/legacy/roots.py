"""The roots that earlier releases chose for a call that has no `previous_response_id`."""

from contextlib import suppress
from functools import partial

from plas.gateway.compatible.content import MessageBuffer
from plas.gateway.compatible.item_references import ItemReferences, append_unresolved_item
from plas.gateway.compatible.programs import SESSION_HEADERS, select_root
from plas.gateway.compatible.responses_items import InputItem, append_item
from plas.gateway.compatible.sender import CompletionSender
from plas.gateway.http.exchange import HttpError
from plas.gateway.identifiers import CHAT_PATH, RESPONSES_PATH, TEXT_PATH, is_valid_id
from plas.gateway.legacy.items import build_appender
from plas.gateway.legacy.translations import CURRENT_VERSION, translate_completion
from plas.gateway.prompts import encode_messages
from plas.gateway.steps import Steps
from plas.protocol.chat import ChatMessage

_VERSION_1_PROGRAM_HEADERS = (b"x-claude-code-prompt-id", *SESSION_HEADERS[2:])
_BOUNDARY = ChatMessage("boundary")
[_ENCODED_BOUNDARY] = encode_messages([_BOUNDARY])


def list_legacy_roots(sender: CompletionSender) -> Steps[set[str]]:
    """The result can include the present root."""
    if sender.exchange.path == TEXT_PATH:  # No earlier release had this route.
        return set()
    has_old_calls = sender.gateway.owners.slot_map.model_table.may_have_earlier_calls
    named_root = _find_version_1_program(sender) if has_old_calls else ""
    roots, path = {named_root} - {""}, sender.exchange.path
    # Version 1 ignored the headers that name a subagent's parent.
    if path == CHAT_PATH or (sender.session and (named_root or not has_old_calls)):
        return roots
    select = partial(select_root, sender.tenant, sender.call_id)
    for version in range(1 if has_old_calls else 4, CURRENT_VERSION):
        with suppress(HttpError):
            appender = build_appender(path, version, append_unresolved_item)
            roots.add(select(sender.identity.translate_opening(appender)))
    if path == RESPONSES_PATH and b"additional_tools" in sender.body:
        with suppress(HttpError):
            opening = sender.identity.translate_opening(_append_with_boundary)
            roots.add(select([message for message in opening if message != _ENCODED_BOUNDARY]))
    if has_old_calls and path == RESPONSES_PATH and _has_reference_in_opening(sender):
        # Version 3 hashed the references that it had read for the last turn, and skipped others.
        with suppress(HttpError):
            references = ItemReferences(sender.gateway, sender.exchange)
            request = yield from translate_completion(sender, 3, references)
            appender = build_appender(path, 3, references.append_item)
            roots.add(select(request.identity.translate_opening(appender)))
    return roots


def _append_with_boundary(messages: MessageBuffer, item: InputItem) -> None:
    """Version 4 translated the last turn apart, so this item, which has no message, could separate
    two outputs."""
    if item.type == "additional_tools":
        messages.append(_BOUNDARY)
    else:
        build_appender(RESPONSES_PATH, 4, append_unresolved_item)(messages, item)


def _find_version_1_program(sender: CompletionSender) -> str:
    value = next(filter(None, map(sender.headers.get, _VERSION_1_PROGRAM_HEADERS)), b"")
    program_id = value.strip().decode("utf-8", "surrogateescape")
    program_id = program_id or sender.identity.prompt_cache_key or ""
    return program_id if is_valid_id(program_id) else ""


def _has_reference_in_opening(sender: CompletionSender) -> bool:
    references = []

    def collect_reference(messages: MessageBuffer, item: InputItem) -> None:
        if item.type == "item_reference":
            references.append(item)
        else:
            append_item(messages, item)

    with suppress(HttpError):
        sender.identity.translate_opening(collect_reference)
    return bool(references)
