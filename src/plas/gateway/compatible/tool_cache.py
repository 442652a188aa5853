"""Keeps the translations of recent lists of tools. An agent repeats its list in every request."""

import asyncio
from collections.abc import Callable, Hashable
from functools import lru_cache
from typing import TypeVar

import msgspec

ENTRY_COUNT = 64
MAX_TOOLS_BYTES = 128 * 1024
CLEAR_INTERVAL_S = 30.0
"""A deletion reaches only one gateway, and no entry names its programs, so all entries expire."""
NO_TOOLS = msgspec.Raw(b"null")

_RuleT = TypeVar("_RuleT", bound=Hashable)
_ResultT = TypeVar("_ResultT")

_clear_functions: list[Callable[[], None]] = []


def cache_translation(
    translate: Callable[[bytes, _RuleT], _ResultT],
) -> Callable[[msgspec.Raw, _RuleT], _ResultT]:
    """`translate` must be pure, and its callers must not change its result."""
    translate_once = lru_cache(ENTRY_COUNT)(translate)
    _clear_functions.append(translate_once.cache_clear)

    def translate_tools(tools: msgspec.Raw, rule: _RuleT) -> _ResultT:
        return (translate if len(tools) > MAX_TOOLS_BYTES else translate_once)(bytes(tools), rule)

    return translate_tools


async def expire_translations() -> None:
    while True:
        await asyncio.sleep(CLEAR_INTERVAL_S)
        for clear_cache in _clear_functions:
            clear_cache()
