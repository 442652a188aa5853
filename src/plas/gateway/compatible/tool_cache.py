"""Keeps the translations of recent lists of tools. An agent repeats its list in every request."""

from collections.abc import Callable, Hashable
from functools import lru_cache
from typing import TypeVar

import msgspec

ENTRY_COUNT = 64
MAX_TOOLS_BYTES = 128 * 1024
NO_TOOLS = msgspec.Raw(b"null")

_RuleT = TypeVar("_RuleT", bound=Hashable)
_ResultT = TypeVar("_ResultT")


def cache_translation(
    translate: Callable[[bytes, _RuleT], _ResultT],
) -> Callable[[msgspec.Raw, _RuleT], _ResultT]:
    """`translate` must be pure, and its callers must not change its result."""
    translate_once = lru_cache(ENTRY_COUNT)(translate)

    def translate_tools(tools: msgspec.Raw, rule: _RuleT) -> _ResultT:
        return (translate if len(tools) > MAX_TOOLS_BYTES else translate_once)(bytes(tools), rule)

    return translate_tools
