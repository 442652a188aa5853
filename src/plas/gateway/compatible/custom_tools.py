"""Custom tools of the Responses API, which take free text, as functions of one string."""

import json
import re

import msgspec

from plas.gateway.sampling import Function
from plas.protocol.chat import is_json

_PARAMETERS = {"type": "object", "properties": {"input": {"type": "string"}}, "required": ["input"]}
_match_opening = re.compile(r'\s*\{\s*"input"\s*:\s*"').match
_match_string_end = re.compile(r'(?:[^"\\]++|\\.)*+"', re.DOTALL).match
# A string's characters up to its end, an incomplete escape, or half of a surrogate pair.
_CHARACTERS = re.compile(
    r'(?:[^"\\]++|\\["\\/bfnrt]|\\u(?![dD][89a-fA-F])[0-9a-fA-F]{4}'
    r"|\\u[dD][89abAB][0-9a-fA-F]{2}\\u[dD][c-fC-F][0-9a-fA-F]{2})*+"
)


class CustomFormat(msgspec.Struct, gc=False):
    syntax: str = ""
    definition: str = ""


class _Arguments(msgspec.Struct, gc=False):
    input: str


class InputReader:
    """Extracts the input of a custom tool from function arguments that are still growing."""

    def __init__(self) -> None:
        self._index = 0

    def read_new_input(self, arguments: str) -> str:
        if not self._index:
            if not (opening := _match_opening(arguments)):
                return ""
            self._index = opening.end()
        characters = _CHARACTERS.match(arguments, self._index)
        assert characters is not None
        self._index = characters.end()
        return str(json.loads(f'"{characters[0]}"', strict=False))

    def read_remaining_input(self, arguments: str) -> str:
        """Return the rest of the input, once `arguments` are final.

        What is not a valid `input` string is passed on verbatim, so the tool can report the error.
        """
        text = self.read_new_input(arguments)
        if not self._index:
            try:
                return msgspec.json.decode(arguments, type=_Arguments).input
            except (msgspec.DecodeError, RecursionError):
                return arguments
        remainder = arguments[self._index :]
        is_closed = remainder.rstrip() == '"' or is_json('{"input":"' + remainder)
        return text if is_closed and remainder.startswith('"') else text + remainder


def is_input_unterminated(arguments: str) -> bool:
    """Return whether `arguments` end inside the string of the input."""
    opening = _match_opening(arguments)
    return bool(opening and not _match_string_end(arguments, opening.end()))


def build_custom_function(
    name: str, description: str | None, input_format: CustomFormat | None
) -> Function:
    """Servers cannot enforce a grammar inside a string, so the description states it."""
    if input_format is not None and input_format.definition:
        grammar = (
            f"`input` must match this {input_format.syntax} grammar:\n{input_format.definition}"
        )
        description = f"{description}\n\n{grammar}" if description else grammar
    return Function(name, description, _PARAMETERS)


def encode_custom_input(text: str) -> str:
    return msgspec.json.encode(_Arguments(text)).decode()


def decode_custom_input(arguments: str) -> str:
    return InputReader().read_remaining_input(arguments)
