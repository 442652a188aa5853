"""What the decoders of each compatible API pass to the submission."""

from collections.abc import Awaitable, Callable, Sequence
from typing import Any

import msgspec

from plas.gateway.compatible.content import MessageBuffer
from plas.gateway.compatible.extensions import remove_null_fields
from plas.gateway.compatible.history import HistorySearch
from plas.gateway.compatible.rendering import Renderer
from plas.gateway.context import Gateway
from plas.gateway.errors import decode_json
from plas.gateway.hashing import EncodedMessage, bind_instructions, bind_parent_program
from plas.gateway.http.exchange import Exchange, HttpError
from plas.gateway.prompts import CallInput, PromptEncoder
from plas.protocol import calls
from plas.protocol.chat import ChatMessage

ItemAppender = Callable[[MessageBuffer, Any], None]


class ParentCall(msgspec.Struct, gc=False):
    """The stored call that a request continues."""

    program_id: str
    call_id: str
    is_inferred: bool
    model_index: int
    is_diverted: bool
    recovery_version: int


class Parent(ParentCall):
    new_instructions: str
    """If not empty, the request replaces the start of the parent's prompt with this."""
    copy_prompt: Callable[[list[calls.PromptPart]], CallInput]
    """Given the parent's prompt and output, returns the request's call without a parent."""


class RequestIdentity(msgspec.Struct, gc=False):
    """The parts of a body that select the program of its call, and shape the response."""

    model: str
    renderer: Renderer
    is_streaming: bool
    translate_opening: Callable[[ItemAppender | None], Sequence[EncodedMessage]]
    """Returns the input of `derive_root`. The argument replaces the translation of items."""
    translate_last_output: Callable[[], ChatMessage | None]
    prompt_cache_key: str | None = None
    parent: ParentCall | None = None


class CompletionRequest(msgspec.Struct, gc=False):
    identity: RequestIdentity
    call: CallInput
    translate_last_exchange: Callable[[], Sequence[EncodedMessage]]
    """Returns the end of the prompt, from at least the message before its last output."""
    parent: Parent | None = None
    requires_stored_text: bool = False
    """Whether the prompt is stored even if the client has not named the call."""
    rejection: HttpError | None = None
    """Set if a part of the prompt is unavailable. Only the hashes of `call` are then valid."""
    has_references: bool = False

    def bind_body_mac(self, body_mac: bytes, is_fork: bool) -> bytes:
        """Return the `body_mac` of `call` so that it covers all that defines a follow-up."""
        if self.parent is None:
            return body_mac
        body_mac = bind_parent_program(body_mac, self.parent.program_id, binds_keyed_hash=is_fork)
        return bind_instructions(body_mac, self.parent.new_instructions)


class MissingInputError(Exception):
    """A decoder raises this if the request refers to stored data, which `load_input` reads."""

    def __init__(self, load_input: Callable[[], Awaitable[None]]) -> None:
        super().__init__()
        self.load_input = load_input


RequestDecoder = Callable[[PromptEncoder, bytes, memoryview | None, bool], CompletionRequest]
"""Takes a body, the history that was cut from it, and whether the call needs all messages."""


class Api:
    def __init__(
        self,
        history_search: HistorySearch,
        create_decoder: Callable[[Gateway, Exchange], RequestDecoder],
        decode_identity: Callable[[bytes], RequestIdentity],
        identifying_names: str,
    ) -> None:
        """`decode_identity` gets a body of only the conversation and `identifying_names`.

        It must accept whatever a release has admitted, so it checks neither limits nor support.
        """
        self.history_search = history_search
        self.create_decoder = create_decoder
        self._decode_identity = decode_identity
        self._array_name = history_search.array_name.decode()
        names = (self._array_name, "model", "stream", "service_tier", *identifying_names.split())
        fields = msgspec.defstruct("Fields", [(name, msgspec.Raw, msgspec.Raw()) for name in names])
        self._fields_decoder = msgspec.json.Decoder(fields)

    def identify(self, body: bytes, is_too_dense: Callable[[bytes], bool]) -> RequestIdentity:
        """A conversation that is too dense to decode is omitted, and then selects no program."""
        fields = msgspec.structs.asdict(decode_json(self._fields_decoder, body, "request body"))
        fields = {name: raw for name, raw in fields.items() if raw and not is_too_dense(bytes(raw))}
        defaults = {self._array_name: [{"role": "user", "content": ""}]}
        return self._decode_identity(msgspec.json.encode(defaults | remove_null_fields(fields)))
