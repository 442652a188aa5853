"""Response IDs, and the continuation of a stored response by `previous_response_id`."""

import base64
import re
import sys
from functools import partial

import msgspec
import zstandard
from xxhash import xxh3_64_hexdigest, xxh3_64_intdigest

from plas.gateway.compatible.content import append_reasoning
from plas.gateway.compatible.extensions import build_unsupported_error
from plas.gateway.compatible.requests import Parent, ParentCall
from plas.gateway.errors import decode_json
from plas.gateway.hashing import KeyedHash
from plas.gateway.http.exchange import HttpError
from plas.gateway.identifiers import DERIVED_ID_PREFIX, is_valid_id
from plas.gateway.prompts import (
    NO_TOOLS_MESSAGE,
    CallInput,
    decode_message,
    encode_messages,
)
from plas.protocol.calls import ROLLED_BACK_CAUSE, Call, PromptPart
from plas.protocol.chat import (
    TOOLS_ROLE,
    ChatMessage,
    decode_details,
    decode_tool_calls,
    decompress_content,
    extend_content,
)
from plas.protocol.translation import SYSTEM_SEPARATOR, TranslatedMessage

RESPONSE_ID_PREFIX = "resp_"


class ResponseId(msgspec.Struct, gc=False, array_like=True):
    """A response ID holds all that a follow-up needs, so gateways keep no table of responses.

    Clients store these IDs, so a new field goes last and has a default.
    """

    program_id: str = ""
    call_id: str = ""
    is_inferred: bool = False
    is_stored: bool = False
    tools_digest: bytes = b""
    instructions_digest: bytes = b""
    """Each digest is empty if the call's prompt has no such part."""
    instructions_length: int = 0
    model_index: int = 0
    """Only releases 0.3.0 and 0.4.0 have set it. It selects among equal call IDs of a program."""
    has_input_tools: bool = False
    is_diverted: bool = False
    """That of `Submit`, from fleet version 6 on. Fields from `model_index` on are omitted if
    unset, so that a resubmission gets an earlier release's ID."""
    recovery_version: int = 0
    """That of `Call`."""

    def encode(self) -> str:
        fields = list(msgspec.structs.astuple(self))
        while len(fields) > _MIN_FIELD_COUNT and not fields[-1]:
            fields.pop()
        data = base64.urlsafe_b64encode(msgspec.msgpack.encode(fields))
        return RESPONSE_ID_PREFIX + data.decode().rstrip("=")

    def locate_call(self) -> ParentCall:
        fields = self.program_id, self.call_id, self.is_inferred, self.model_index
        return ParentCall(*fields, self.is_diverted, self.recovery_version)

    def encode_item_id(self, kind: str, index: int) -> str:
        """Return the ID of the output item at `index` among those of its `kind`, such as `msg`."""
        locator = ResponseId(self.program_id, self.call_id, self.is_inferred, self.is_stored)
        locator.model_index, locator.recovery_version = self.model_index, self.recovery_version
        return f"{kind}_{locator.encode().removeprefix(RESPONSE_ID_PREFIX)}_{index}"


_MIN_FIELD_COUNT = ResponseId.__struct_fields__.index("model_index")
_match_item_id = re.compile(r"(msg|rs|fc|ctc)_([A-Za-z0-9_-]+)_([0-9]{1,6})").fullmatch
_id_decoder = msgspec.msgpack.Decoder(ResponseId)
_messages_decoder = msgspec.json.Decoder(list[TranslatedMessage])
_raw_messages_decoder = msgspec.json.Decoder(list[msgspec.Raw])


def describe_preamble(keyed_hash: KeyedHash, call: CallInput, instructions: str) -> ResponseId:
    """Return an ID that does not name its program and its call yet."""
    response_id = ResponseId("", "", False, call.retains_prompt, b"", b"", len(instructions))
    if call.tools_message:
        response_id.tools_digest = keyed_hash.compute_digest(call.tools_message)
    if instructions:
        response_id.instructions_digest = keyed_hash.compute_digest(instructions.encode())
    return response_id


def continue_response(
    keyed_hash: KeyedHash,
    call: CallInput,
    instructions: str,
    previous_response_id: str,
) -> tuple[ResponseId, Parent]:
    """Make `call` a child of the previous response. Its messages must not include `instructions`.

    The tools are always those of `call`. Empty `instructions` keep the previous ones.
    """
    response_id = describe_preamble(keyed_hash, call, instructions)
    previous = _decode_response_id(previous_response_id, response_id, call, instructions)
    call.parent = previous.call_id
    messages = b",".join(call.hashed_messages or call.messages)
    call.follow_up_checksum = xxh3_64_intdigest(
        msgspec.msgpack.encode((call.tools_message, instructions, messages, previous.model_index))
    )
    call.has_parent_tools = previous.tools_digest == response_id.tools_digest
    if not call.has_parent_tools:
        call.tools_message = call.tools_message or NO_TOOLS_MESSAGE
    if not instructions:
        response_id.instructions_digest = previous.instructions_digest
        response_id.instructions_length = previous.instructions_length
    is_unchanged = previous.instructions_digest == response_id.instructions_digest
    new_instructions = "" if is_unchanged else instructions
    copy_prompt = partial(_copy_prompt, call, new_instructions, previous)
    return response_id, Parent(
        previous.program_id,
        previous.call_id,
        previous.is_inferred,
        previous.model_index,
        previous.is_diverted,
        previous.recovery_version,
        new_instructions,
        copy_prompt,
    )


def decode_item_id(item_id: str) -> tuple[str, ResponseId, int] | None:
    """Return the kind, the response and the index of a stored item, or None for any other ID."""
    if not (match := _match_item_id(item_id)):
        return None
    try:
        response_id = _id_decoder.decode(base64.urlsafe_b64decode(match[2] + "=="))
    except (ValueError, msgspec.DecodeError):
        return None
    is_valid = is_valid_id(response_id.program_id) and is_valid_id(response_id.call_id)
    return (match[1], response_id, int(match[3])) if is_valid else None


def build_previous_response_error(cause: str) -> HttpError:
    message = f"`previous_response_id` names no stored response of this tenant: {cause}"
    return HttpError(400, "previous_response_not_found", message)


def decode_schema_6_id(text: str) -> tuple[ResponseId, str]:
    """Return a response ID of store schema 6, and its one hash of the instructions and tools."""
    program_id, call_id, preamble_hash = _decode_base64_id(text).decode().split("\n")
    is_inferred = program_id.startswith(DERIVED_ID_PREFIX)
    return ResponseId(program_id, call_id, is_inferred, True, b"unknown", b"", 0), preamble_hash


def _decode_base64_id(text: str) -> bytes:
    return base64.urlsafe_b64decode(text.removeprefix(RESPONSE_ID_PREFIX) + "==")


def decode_parent(text: str) -> ParentCall:
    """Return the call of the response ID `text`, whether or not a new call can continue it."""
    return parse_response_id(text)[0].locate_call()


def parse_response_id(text: str) -> tuple[ResponseId, str | None]:
    """Return the ID, and the second result of `decode_schema_6_id` if it has that format."""
    try:
        try:
            response_id, preamble_hash = _id_decoder.decode(_decode_base64_id(text)), None
        except msgspec.DecodeError:
            response_id, preamble_hash = decode_schema_6_id(text)
    except ValueError:
        raise build_previous_response_error("the ID is malformed") from None
    if not (is_valid_id(response_id.program_id) and is_valid_id(response_id.call_id)):
        raise build_previous_response_error("the ID is malformed")
    return response_id, preamble_hash


def _decode_response_id(
    text: str, next_id: ResponseId, call: CallInput, instructions: str
) -> ResponseId:
    response_id, preamble_hash = parse_response_id(text)
    if preamble_hash is not None:
        if preamble_hash not in map(xxh3_64_hexdigest, (b"", call.tools_message or b"")):
            response_id.instructions_length = sys.maxsize  # They are the whole system message.
        if preamble_hash == xxh3_64_hexdigest(instructions.encode() + (call.tools_message or b"")):
            response_id.tools_digest = next_id.tools_digest
            response_id.instructions_digest = next_id.instructions_digest
    if not response_id.is_stored:
        raise build_previous_response_error("it was created with `store: false`")
    if response_id.has_input_tools:  # A stored prompt lacks their types and namespaces.
        reason = "its response has tools in input items; send the whole `input` instead"
        raise build_unsupported_error("previous_response_id", reason)
    return response_id


def find_tools_message(parts: list[PromptPart]) -> bytes:
    """Return the last tools message of a stored prompt. Only a part's first message can be one."""
    for part in reversed(parts):
        messages = _raw_messages_decoder.decode(
            decompress_content(part.content, zstandard.decompress)
        )
        if messages and decode_message(messages, 0).role == TOOLS_ROLE:
            return bytes(messages[0])
    return NO_TOOLS_MESSAGE


def _append_output(messages: list[ChatMessage], output: Call) -> None:
    """Append `output` as a message, or merge it into the assistant message that it continues."""
    has_prefill = messages and messages[-1].role == "assistant" and not messages[-1].tool_calls
    if not (has_prefill and decode_details(output.details, 0).is_continuation):
        messages.append(ChatMessage("assistant"))
    message = messages[-1]
    message.content = extend_content(message.content, output.text)
    message.tool_calls = decode_tool_calls(output.tool_calls) or None
    if output.reasoning:
        append_reasoning(messages, output.reasoning)


def _copy_prompt(
    call: CallInput, new_instructions: str, previous: ResponseId, parts: list[PromptPart]
) -> CallInput:
    output = parts[-1].output if parts else None
    if output and output.recovery_version != previous.recovery_version:
        raise build_previous_response_error(ROLLED_BACK_CAUSE)
    messages: list[ChatMessage] = []
    for part in parts:
        content = decompress_content(part.content, zstandard.decompress)
        stored_messages = decode_json(
            _messages_decoder, content, "prompt of `previous_response_id`"
        )
        messages += (message for message in stored_messages if message.role != TOOLS_ROLE)
        if part.output:
            _append_output(messages, part.output)
    if new_instructions:
        system_text = messages[0].content if messages[0].role == "system" else None
        if previous.instructions_length and isinstance(system_text, str):
            # System items of the input were joined to the instructions.
            other_text = system_text[previous.instructions_length + len(SYSTEM_SEPARATOR) :]
            messages[:1] = [ChatMessage("system", other_text)] if other_text else []
        messages.insert(0, ChatMessage("system", new_instructions))
    return msgspec.structs.replace(
        call,
        messages=[*encode_messages(messages), *call.messages],
        tools_message=call.tools_message if call.offers_tools() else None,
        hashed_messages=(),
        parent=None,
        has_parent_tools=False,
        is_copy=True,
    )
