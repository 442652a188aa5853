"""Chat messages that only an engine host can finish. See journal/gateway-prompt-fidelity.md.

A gateway translates only the last turns of a Messages or Responses request, and knows no server.
It stores what depends on later messages or on the server's template in these further fields.
"""

from typing import Any, Literal

import msgspec

from plas.protocol.chat import ChatMessage, is_json

SourceApi = Literal["messages", "responses"]
SYSTEM_SEPARATOR = "\n\n"
"""Joins the system messages at the start of a prompt."""
DISABLE_THINKING_OPTION = "plas_disable_thinking"
"""A key of `Sampling.options` that no hash covers. The host replaces it by its server's effort."""


class ToolChange(msgspec.Struct, gc=False, omit_defaults=True):
    name: str
    is_removal: bool = False
    definition: dict[str, Any] | None = None
    """A tool in chat completions format. Without it, the tool is one of the prompt's."""


class TranslatedMessage(ChatMessage, gc=False, omit_defaults=True):
    source_api: SourceApi | None = None
    """Set on each message that needs the host. Without any, the server gets the stored bytes."""
    is_turn_scoped: bool = False
    """A later user or tool message removes this message from the prompt."""
    reasoning_effort: str | None = None
    """The last one of a prompt replaces the call's option."""
    tool_changes: list[ToolChange] | None = None
    phase: str | None = None
    """SGLang passes this label of an assistant message to its template."""


def is_json_object(text: str) -> bool:
    return text.lstrip().startswith("{") and is_json(text)
