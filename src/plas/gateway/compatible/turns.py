"""Translates only the last turns of a conversation of the Messages or the Responses API.

A turn is one output of the model and the input that follows it. The items before the last turn
were the prompt of an earlier call, so the older ones are only hashed into that prompt's key.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from itertools import chain, pairwise
from typing import Generic, TypeVar

import msgspec
from xxhash import xxh3_64_intdigest

from plas.gateway.compatible.content import MessageBuffer
from plas.gateway.compatible.history import expose_opening
from plas.gateway.errors import decode_json
from plas.gateway.hashing import EncodedMessage
from plas.gateway.prompts import (
    KEY_SALTS,
    MAX_MESSAGE_COUNT,
    CallInput,
    PromptEncoder,
    PromptKeys,
    build_message_count_error,
    encode_messages,
)
from plas.protocol.chat import ChatMessage

ItemT = TypeVar("ItemT")


@dataclass(frozen=True)
class ItemFormat(Generic[ItemT]):
    array_name: str
    decoder: msgspec.json.Decoder[ItemT]
    is_output: Callable[[ItemT], bool]
    append_item: Callable[[MessageBuffer, ItemT], None]
    unstable_turn_count: int
    """The bytes of this many last turns can change by the next request, so a key covers their
    translation instead."""


class Conversation(Generic[ItemT]):
    def __init__(
        self, item_format: ItemFormat[ItemT], items: Sequence[EncodedMessage], separator: bytes
    ) -> None:
        if len(items) > MAX_MESSAGE_COUNT:
            raise build_message_count_error(len(items))
        self._format = item_format
        self._items = items
        self._separator = separator
        self._decoded_items: dict[int, ItemT] = {}
        self._last_turn: Sequence[bytes] = ()
        self._last_start = 0

    def ends_with_output(self) -> bool:
        return self._format.is_output(self.decode_last_item())

    def decode_last_item(self) -> ItemT:
        return self._decode_item(len(self._items) - 1)

    def translate_items(self, start: int = 0, end: int | None = None) -> list[ChatMessage]:
        messages = MessageBuffer()
        for index in range(len(self._items))[start:end]:
            self._format.append_item(messages, self._decode_item(index))
        return messages.join_pieces()

    def translate_prompt(self, call: CallInput, prompts: PromptEncoder, is_whole: bool) -> None:
        """Append the items to `call.messages`, and set `call.keys`.

        Unless `is_whole`, a prompt that has a base gets only its last turn.
        """
        bounds = self._find_turn_bounds(self._format.unstable_turn_count + 1)
        turns: list[list[bytes]] = []
        for start, end in pairwise(bounds):
            call.decoded_messages = self.translate_items(start, end) if end else []
            turns.append(encode_messages(call.decoded_messages) if end else [])
        last_turn, last_start = self._last_turn, self._last_start = turns[-1], bounds[-2]
        base_suffix = suffix = KEY_SALTS[call.retains_prompt]
        unstable_text = b""
        if len(turns) > 1:
            unstable_text = b"".join(chain.from_iterable(turns[1:]))
            suffix += prompts.hash.compute_tag(unstable_text)
            base_suffix += prompts.hash.compute_tag(b"".join(chain.from_iterable(turns[:-1])))
        base_key, prompt_key, checksum = prompts.hash.compute_prompt_keys(
            b"".join([self._format.array_name.encode(), call.tools_message or b"", *call.messages]),
            self._items[: bounds[1]],
            self._separator,
            bounds[0],
            base_suffix if last_start else None,
            suffix,
        )
        call.keys = PromptKeys(base_key, prompt_key, xxh3_64_intdigest(unstable_text, checksum))
        base = self.translate_items(0, last_start) if is_whole else []
        call.messages = [*call.messages, *encode_messages(base), *last_turn]
        call.decoded_messages[:0] = base

    def translate_opening(
        self,
        preamble: Sequence[EncodedMessage],
        append_item: Callable[[MessageBuffer, ItemT], None] | None = None,
    ) -> list[EncodedMessage]:
        """Return `preamble` and the messages up to the first user message.

        `append_item` can change its items, which are decoded for it alone.
        """
        messages, append_item = MessageBuffer(), append_item or self._format.append_item
        decoder, name = self._format.decoder, self._format.array_name
        for index, item in enumerate(expose_opening(self._items)):
            append_item(messages, decode_json(decoder, item, name, index))
            if messages and messages[-1].role == "user":
                break
        return [*preamble, *encode_messages(messages.join_pieces())]

    def translate_last_exchange(self) -> list[EncodedMessage]:
        """After `translate_prompt`, return the last turn and the item before it."""
        previous = self.translate_items(max(self._last_start - 1, 0), self._last_start)
        return [*encode_messages(previous), *self._last_turn]

    def translate_last_output(self) -> ChatMessage | None:
        start = end = self._find_turn_bounds(1)[0]
        while end < len(self._items) and self._format.is_output(self._decode_item(end)):
            end += 1
        return next(reversed(self.translate_items(start, end)), None)

    def _decode_item(self, index: int) -> ItemT:
        if index not in self._decoded_items:
            decoder, name = self._format.decoder, self._format.array_name
            self._decoded_items[index] = decode_json(decoder, self._items[index], name, index)
        return self._decoded_items[index]

    def _find_turn_bounds(self, turn_count: int) -> list[int]:
        """Return the starts of the last `turn_count` turns, 0 for a missing one, and the end."""
        bounds = [len(self._items)]
        is_next_output = False
        for index in reversed(range(len(self._items))):
            is_output = self._format.is_output(self._decode_item(index))
            if is_next_output and not is_output:
                bounds.append(index + 1)
                if len(bounds) > turn_count:
                    break
            is_next_output = is_output
        return [0] * (turn_count + 1 - len(bounds)) + bounds[::-1]
