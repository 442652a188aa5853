"""Translates the items of a conversation as an earlier release did.

Items are also hashed as bytes, so they are reverted after decoding, and not in the body.
"""

from functools import partial

from plas.gateway.compatible import (
    messages_items,
    responses_items,
)
from plas.gateway.compatible.content import MessageBuffer
from plas.gateway.compatible.messages_items import Block, InputMessage
from plas.gateway.compatible.requests import ItemAppender
from plas.gateway.compatible.responses_items import InputItem
from plas.gateway.identifiers import MESSAGES_PATH


def build_appender(path: str, version: int, append_input: ItemAppender) -> ItemAppender:
    """Return how `version` translated an item. `append_input` does that now for Responses."""
    if path == MESSAGES_PATH:
        return partial(_append_message, version)
    return partial(_append_input, version, append_input)


def _append_message(version: int, messages: MessageBuffer, message: InputMessage) -> None:
    append_item = messages_items.ITEM_FORMAT.append_item
    if version <= 4:
        message.clear_at = message.output_config = None
        _revert_blocks(version, message)
    if version > 4 or not isinstance(blocks := message.content, list):
        append_item(messages, message)
        return
    # A message of any role could hold results and tool calls, and its thinking was text.
    results = [block for block in blocks if block.type == "tool_result"]
    append_item(messages, InputMessage("user", results))
    is_output = message.role == "assistant"
    other_blocks = [
        Block("text", block.thinking) if block.type == "thinking" and not is_output else block
        for block in blocks
        if block.type not in ("tool_result", "tool_use")
    ]
    if other_blocks or is_output:
        append_item(messages, InputMessage(message.role, other_blocks))
    messages_items.append_tool_uses(messages, blocks)


def _revert_blocks(version: int, parent: InputMessage | Block) -> None:
    if not isinstance(blocks := parent.content, list):
        return
    if version == 1:
        blocks[:] = [block for block in blocks if not block.type.endswith("thinking")]
    for index, block in enumerate(blocks):
        block.status = None
        if block.type == "tool_result":
            block.id = None
        elif block.type == "tool_reference" or (block.tool and not block.tool.definition):
            blocks[index] = Block("text", messages_items.describe_tool_reference(block))
        if version == 1:
            block.is_error = block.title = block.context = block.citations = None
        _revert_blocks(version, block)  # A tool result has blocks too.


def _append_input(
    version: int, append_item: ItemAppender, messages: MessageBuffer, item: InputItem
) -> None:
    if version <= 4 and item.type == "message" and item.content is None and item.id:
        item.type = "item_reference"  # Also with the role `assistant`.
    if version <= 2 and item.type == "item_reference":  # It was a message without content.
        item = InputItem(role=item.role)
    if version <= 4:
        _revert_input(version, item)
    if version > 1:
        append_item(messages, item)
        return
    if item.type == "message":  # It never extended the preceding output.
        new_messages = MessageBuffer()
        responses_items.append_item(new_messages, item)
        messages.extend(new_messages)
    elif item.type != "reasoning":
        responses_items.append_item(messages, item)


def _revert_input(version: int, item: InputItem) -> None:
    if item.type == "message":
        item.name = item.phase = item.status = item.tool_calls = item.tool_call_id = None
        item.reasoning = item.reasoning_content = None
    for parts in (item.content, item.output):
        for part in parts if isinstance(parts, list) else ():
            part.filename = None
            if version == 1:
                part.detail = None
