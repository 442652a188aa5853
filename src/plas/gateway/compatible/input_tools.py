"""Finds the tools that a Responses request defines in its input items, as Codex does."""

from collections.abc import Sequence

import msgspec
import stringzilla

from plas.gateway.compatible.responses_items import ITEM_FORMAT
from plas.gateway.compatible.responses_tools import ResponsesTool
from plas.gateway.errors import decode_json
from plas.gateway.hashing import EncodedMessage

_ITEM_TYPES = ("additional_tools", "tool_search_output")
_ENCODED_TYPES = tuple(map(msgspec.json.encode, _ITEM_TYPES))

_items_decoder = msgspec.json.Decoder(list[msgspec.Raw])


def find_input_tools(items: Sequence[EncodedMessage], body: bytes = b"") -> list[ResponsesTool]:
    """Only items that contain the name of such a type are decoded. A view can span several.

    A `body` has all `items`, and is faster to search.
    """
    tools: list[ResponsesTool] = []
    if body and not _contains_item_type(body):
        return tools
    for index, item in enumerate(items):
        if isinstance(item, memoryview):
            if _contains_item_type(item):
                history = decode_json(_items_decoder, b"[%b]" % bytes(item), "`input`")
                tools += find_input_tools(history)
        elif _contains_item_type(item):
            decoded_item = decode_json(ITEM_FORMAT.decoder, item, "input", index)
            if decoded_item.type in _ITEM_TYPES:
                tools += decoded_item.tools or ()
            if decoded_item.type == "tool_search_output":  # The search has loaded its tools.
                for entry in decoded_item.tools or ():
                    for tool in (entry, *entry.list_members()):
                        tool.defer_loading = None
    return tools


def has_other_tools(input_tools: list[ResponsesTool], listed_tools: list[ResponsesTool]) -> bool:
    """Return whether `input_tools` define a tool that `listed_tools` lack."""
    return not _collect_names(input_tools) <= _collect_names(listed_tools)


def _collect_names(entries: list[ResponsesTool]) -> set[tuple[str | None, str | None]]:
    """Return the namespace and the name of each tool."""
    return {
        (None if tool is entry else entry.name, tool.name)
        for entry in entries
        for tool in (entry.list_members() if entry.type == "namespace" else [entry])
    }


def _contains_item_type(data: EncodedMessage) -> bool:
    return any(stringzilla.contains(memoryview(data), name) for name in _ENCODED_TYPES)
