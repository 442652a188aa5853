"""What the decoder of each compatible API passes to the submission."""

from collections.abc import Awaitable, Callable, Sequence
from typing import Protocol

import msgspec

from plas.gateway.compatible.history import expose_opening
from plas.gateway.compatible.rendering import Renderer
from plas.gateway.hashing import EncodedMessage
from plas.gateway.http.exchange import HttpError
from plas.gateway.prompts import CallInput, PromptEncoder
from plas.protocol import calls

TRANSLATION_VERSION = 4
"""Version N is how release 0.N translated requests. See earlier_translations.py."""


class Parent(msgspec.Struct, gc=False):
    """The stored call that a request continues."""

    program_id: str
    call_id: str
    is_inferred: bool
    model_index: int
    new_instructions: str
    """If not empty, the request replaces the start of the parent's prompt with this."""
    copy_prompt: Callable[[list[calls.PromptPart]], CallInput]
    """Given the parent's prompt and output, returns the request's call without a parent."""


class CompletionRequest(msgspec.Struct, gc=False):
    model: str
    call: CallInput
    renderer: Renderer
    is_streaming: bool
    translate_outline: Callable[[], Sequence[EncodedMessage]] | None = None
    """Returns the opening and the last messages of the prompt, if `call` omits some of those."""
    prompt_cache_key: str | None = None
    parent: Parent | None = None
    requires_stored_text: bool = False
    """Whether the prompt is stored even if the client has not named the call."""
    rejection: HttpError | None = None
    """Set if a part of the prompt is unavailable. The request can then only repeat a call."""
    other_roots: Sequence[str] = ()
    """The roots that the unavailable part could have selected."""
    translate_unresolved_opening: Callable[[], Sequence[EncodedMessage]] = tuple
    """Returns the opening with the IDs of its references as their text, or () if it has none."""
    translate_earlier_opening: Callable[[], Sequence[EncodedMessage]] = tuple
    """Returns the outline without the references that release 0.3.0 has skipped, or ()."""

    def extract_outline(self) -> Sequence[EncodedMessage]:
        if self.translate_outline:
            return self.translate_outline()
        return expose_opening(self.call.messages)


class MissingInputError(Exception):
    """A decoder raises this if the request refers to stored data, which `load_input` reads."""

    def __init__(self, load_input: Callable[[], Awaitable[None]]) -> None:
        super().__init__()
        self.load_input = load_input


class RequestDecoder(Protocol):
    def __call__(
        self,
        prompts: PromptEncoder,
        data: bytes,
        history: memoryview | None,
        is_whole: bool,
        translation_version: int = TRANSLATION_VERSION,
        /,
    ) -> CompletionRequest:
        """`history` was cut from `data`. Unless `is_whole`, the call can omit repeated messages."""
