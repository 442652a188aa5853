"""The `Submit.content` of recent calls, which a shard sends to the hosts of real servers."""

from collections.abc import Mapping

import msgspec

from plas.runtime.tree_cache import Group, TreeCache
from plas.scheduler.state.entities import OpenCall, Program

ENTRY_OVERHEAD_BYTES = 256


class CacheEntry(msgspec.Struct, gc=False):
    content: bytes
    is_whole: bool
    """Whether `content` includes the prompt of the call's parent."""


class PromptCache(TreeCache[str, CacheEntry]):
    def __init__(self, max_bytes: int) -> None:
        super().__init__(max_bytes)
        self._programs: dict[str, Group[str, CacheEntry]] = {}
        """By the key of a live program."""

    def add_content(self, call: OpenCall, content: bytes) -> None:
        """Cache the `Submit.content` of `call`, unless an output from the store precedes it."""
        record = call.record
        if record.parent is None or not record.includes_parent_output:
            self._add_entry(call, content, record.parent)

    def add_whole_prompt(self, call: OpenCall, content: bytes) -> None:
        self._add_entry(call, content, None)

    def get_entries(self, program: Program) -> Mapping[str, CacheEntry]:
        """Return them by call ID."""
        group = self._programs.get(program.key)
        return {} if group is None else group.values

    def discard_program(self, program: Program) -> None:
        if (group := self._programs.pop(program.key, None)) is not None:
            self.discard_group(group)

    def _add_entry(self, call: OpenCall, content: bytes, base_id: str | None) -> None:
        if (group := self._programs.get(call.program.key)) is None:
            group = self._programs[call.program.key] = Group()
        entry, size_bytes = (
            CacheEntry(content, base_id is None),
            ENTRY_OVERHEAD_BYTES + len(content),
        )
        self.add_value(group, call.record.call_id, entry, base_id, size_bytes)
