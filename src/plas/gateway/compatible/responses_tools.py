"""The tools of the Responses API, and their chat completions form."""

from typing import Any

import msgspec

from plas.gateway.compatible.custom_tools import (
    CustomFormat,
    build_custom_function,
)
from plas.gateway.sampling import (
    Function,
    JsonObject,
    Tool,
)

TOOL_SEARCH = "tool_search"
"""The type of a tool search, and the name of the function that the model sees for it."""


class ResponsesTool(msgspec.Struct, gc=False):
    """This has the fields of the types `function`, `custom`, `tool_search` and `namespace`."""

    type: str
    name: str = ""
    description: str | None = None
    parameters: JsonObject | None = None
    strict: bool | None = None
    format: CustomFormat | None = None
    tools: "list[ResponsesTool] | None" = None
    execution: Any = None
    external_web_access: Any = None
    defer_loading: bool | None = None
    function: Any = None
    """Chat completions nest the definition here. This API does not."""

    def __post_init__(self) -> None:
        if self.type == TOOL_SEARCH:
            self.name = TOOL_SEARCH

    def list_members(self) -> "list[ResponsesTool]":
        return self.tools or []

    def is_run_by_client(self) -> bool:
        is_client_search = (self.type, self.execution) == (TOOL_SEARCH, "client")
        return is_client_search or self.type in ("function", "custom")

    def is_codex_default(self) -> bool:
        """Codex lists this search unasked, and works without it."""
        return self.type == "web_search" and self.external_web_access is not None


class OfferedTool(msgspec.Struct, gc=False):
    namespace: str | None
    definition: ResponsesTool
    namespace_description: str | None = None

    def conflicts_with(self, other: "OfferedTool") -> bool:
        """Return whether `other`, which has the same qualified name, is another tool."""
        has_one_search = (self.definition.type, other.definition.type).count(TOOL_SEARCH) == 1
        return has_one_search or self.namespace != other.namespace


def translate_tools(tools: list[tuple[str, OfferedTool]]) -> list[Tool]:
    """A namespace's description precedes that of one member, which is not deferred if possible."""
    functions = [_translate_tool(name, tool.definition) for name, tool in tools]
    described_namespaces = set()
    for index in sorted(range(len(tools)), key=lambda index: bool(functions[index].defer_loading)):
        tool, function = tools[index][1], functions[index]
        if tool.namespace_description and tool.namespace not in described_namespaces:
            described_namespaces.add(tool.namespace)
            heading = f"All tools named {qualify_name(tool.namespace, '*')}"
            texts = (f"{heading}: {tool.namespace_description}", function.description)
            function.description = "\n\n".join(filter(None, texts))
    return [Tool("function", function) for function in functions]


def _translate_tool(name: str, tool: ResponsesTool) -> Function:
    if tool.type == "custom":
        function = build_custom_function(name, tool.description, tool.format)
    else:
        function = Function(name, tool.description, tool.parameters, tool.strict)
    function.defer_loading = tool.defer_loading or None
    return function


def qualify_name(namespace: str | None, name: str) -> str:
    """Chat completions have no namespaces."""
    return f"{namespace}__{name}" if namespace else name
