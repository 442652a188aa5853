"""Resolves each `item_reference` of a Responses request to the stored output that it names.

The ID of an item holds its program and call, so gateways keep no table of items. Only the items
that a submission translates are read, which are normally those of the last turn.
"""

import asyncio
from itertools import islice

from plas.gateway.compatible.content import MessageBuffer
from plas.gateway.compatible.requests import MissingInputError
from plas.gateway.compatible.responses_chain import ResponseId, decode_item_id
from plas.gateway.compatible.responses_items import InputItem, append_item
from plas.gateway.context import Gateway
from plas.gateway.errors import build_request_error
from plas.gateway.http.exchange import Exchange, HttpError
from plas.gateway.tool_call_ids import tag_tool_call_id
from plas.protocol.calls import Call, CallState, GetCall
from plas.protocol.chat import decode_tool_calls

MAX_CONCURRENT_READS = 16

_CallKey = tuple[int, str, str]
"""A model index, a program ID and a call ID."""


class ItemReferences:
    def __init__(self, gateway: Gateway, exchange: Exchange) -> None:
        self._gateway = gateway
        self._exchange = exchange
        self._max_repeat_bytes = gateway.server.limits.repeat_body_bytes
        self._outputs: dict[_CallKey, Call | None] = {}
        """None stands for a call that its shard has deleted."""
        self.has_references = False
        self.tags_named_ids = True
        """False to translate as before 0.5.0. See `is_named_id`."""
        self.error: HttpError | None = None
        """The rejection of the request, unless it repeats a call."""
        self._missing: dict[_CallKey, tuple[str, ResponseId]] = {}
        """The ID of one referencing item, and the response, of each call that must be read."""
        self._resolved_bytes = 0

    def append_item(self, messages: MessageBuffer, item: InputItem) -> None:
        """Translate `item`. `check_complete` says whether a reference was skipped."""
        if item.type != "item_reference":
            append_item(messages, item)
            return
        item_id, self.has_references = item.id or "", True
        if (parts := decode_item_id(item_id)) is None:
            raise _build_unknown_item_error(item_id)
        kind, response_id, index = parts
        key = _build_call_key(response_id)
        if key not in self._outputs:
            self._missing[key] = (item_id, response_id)
        elif (output := self._outputs[key]) is None or (
            output.recovery_version != response_id.recovery_version
        ):
            self.error = _build_unknown_item_error(item_id)
            append_unresolved_item(messages, item)
        elif resolved := _select_item(output, response_id, kind, index, self.tags_named_ids):
            self._count_bytes(len(resolved.content or resolved.arguments))
            append_item(messages, resolved)

    def check_complete(self) -> None:
        self._resolved_bytes = 0
        if self._missing:
            raise MissingInputError(self._read_outputs)

    def _count_bytes(self, byte_count: int) -> None:
        """A short reference can expand to a long output, any number of times."""
        self._resolved_bytes += byte_count
        if self._resolved_bytes > (limit := self._gateway.config.limits.body_bytes):
            message = f"the referenced items exceed the limit of {limit} bytes"
            self.error = HttpError(413, "body_too_large", message)
            if self._resolved_bytes > self._max_repeat_bytes:
                raise self.error

    async def _read_outputs(self) -> None:
        while keys := list(islice(self._missing, MAX_CONCURRENT_READS)):
            await asyncio.gather(*(self._read_output(*self._missing.pop(key)) for key in keys))
        self._resolved_bytes = 0

    async def _read_output(self, item_id: str, response_id: ResponseId) -> None:
        owners, key = self._gateway.owners, _build_call_key(response_id)
        model_name = owners.slot_map.model_table.get_model_name(response_id.model_index)
        request = GetCall(0, 0, self._exchange.tenant, *key[1:], model_name=model_name)
        try:
            cell = owners.locate(request)
            reply = await owners.fetch(cell, request, owners.settings.outcome_timeout_s)
        except HttpError as error:
            if error.code == "program_deleted":  # A call that has used the item can remain.
                self._outputs[key] = None
                return
            raise _build_unknown_item_error(item_id) if error.status < 429 else error from None
        assert isinstance(reply, CallState)
        if reply.call.status != "completed":
            raise _build_unknown_item_error(item_id)
        call = self._outputs[key] = reply.call
        self._count_bytes(len(call.text) + len(call.reasoning) + len(call.tool_calls))


def append_unresolved_item(messages: MessageBuffer, item: InputItem) -> None:
    """The root of a program must not depend on referenced text, which can be deleted."""
    is_reference = item.type == "item_reference"
    append_item(messages, InputItem(role="assistant", content=item.id) if is_reference else item)


def append_tagged_item(messages: MessageBuffer, item: InputItem) -> None:
    """Replace a reference by a tool call whose ID has the program of the referenced item."""
    if item.type == "item_reference":
        parts = decode_item_id(item.id or "")
        tool_call_id = tag_tool_call_id(parts[1].program_id, "") if parts else ""
        item = InputItem("function_call", call_id=tool_call_id)
    append_item(messages, item)


def _build_call_key(response_id: ResponseId) -> _CallKey:
    return response_id.model_index, response_id.program_id, response_id.call_id


def _select_item(
    call: Call, response_id: ResponseId, kind: str, index: int, tags_named_ids: bool
) -> InputItem | None:
    """If a stream has split the text or the reasoning, its first item resolves to all of it."""
    if kind == "msg":
        return None if index else InputItem(role="assistant", content=call.text)
    if kind == "rs":
        return None if index else InputItem("reasoning", content=call.reasoning)
    tool_calls = decode_tool_calls(call.tool_calls)
    if index >= len(tool_calls):
        raise _build_unknown_item_error(response_id.encode_item_id(kind, index))
    tool_call_id, function = tool_calls[index].id, tool_calls[index].function
    if response_id.is_inferred:
        name = function.name if tags_named_ids else ""
        tool_call_id = tag_tool_call_id(response_id.program_id, tool_call_id, name)
    return InputItem(
        "function_call", call_id=tool_call_id, name=function.name, arguments=function.arguments
    )


def _build_unknown_item_error(item_id: str) -> HttpError:
    return build_request_error(
        f"`item_reference` names no output item of a stored response of this tenant: {item_id!r}"
    )
