"""The `Submit.content` of recent calls, which a shard sends to the hosts of real servers."""

from collections import OrderedDict
from collections.abc import Container

import msgspec

from plas.protocol.calls import PromptPart
from plas.scheduler.state.entities import OpenCall, Program

ENTRY_OVERHEAD_BYTES = 256


class _Entry(msgspec.Struct, gc=False):
    content: bytes
    base_id: str | None
    """The call whose prompt precedes `content`."""


class _ProgramEntries(msgspec.Struct, gc=False):
    by_call_id: dict[str, _Entry] = {}
    size_bytes: int = 0


class PromptCache:
    """Evicts whole programs, because a prompt is of little use without its first part."""

    def __init__(self, max_bytes: int) -> None:
        self._programs: OrderedDict[str, _ProgramEntries] = OrderedDict()
        """By program key. The least recently used is first."""
        self.cached_bytes = 0
        self.set_limit(max_bytes)

    def set_limit(self, max_bytes: int) -> None:
        self._max_bytes = max_bytes
        self._evict_programs()

    def add_content(self, call: OpenCall, content: bytes) -> None:
        """Cache the `Submit.content` of `call`, unless an output from the store precedes it."""
        record = call.record
        if record.parent is None or not record.includes_parent_output:
            self._add_entry(call, _Entry(content, record.parent))

    def add_whole_prompt(self, call: OpenCall, content: bytes) -> None:
        self._add_entry(call, _Entry(content, None))

    def find_parts(
        self, call: OpenCall, base_ids: Container[str] = ()
    ) -> tuple[str | None, list[PromptPart]] | None:
        """Return the last of `base_ids` whose prompt that of `call` extends, and the later parts.

        Without such a base, the parts are the whole prompt. Return None if one is not cached.
        """
        entries = self._programs.get(call.program.key) or _ProgramEntries()
        parts: list[PromptPart] = []
        call_id: str | None = call.record.call_id
        while call_id is not None and call_id not in base_ids:
            if (entry := entries.by_call_id.get(call_id)) is None:
                return None
            parts.append(PromptPart(entry.content, None))
            call_id = entry.base_id
        return call_id, parts[::-1]

    def discard_program(self, program: Program) -> None:
        if (entries := self._programs.pop(program.key, None)) is not None:
            self.cached_bytes -= entries.size_bytes

    def _add_entry(self, call: OpenCall, entry: _Entry) -> None:
        entries = self._programs.pop(call.program.key, None) or _ProgramEntries()
        self._programs[call.program.key] = entries
        added_bytes = ENTRY_OVERHEAD_BYTES + len(entry.content)
        if (replaced := entries.by_call_id.get(call.record.call_id)) is not None:
            added_bytes -= ENTRY_OVERHEAD_BYTES + len(replaced.content)
        entries.by_call_id[call.record.call_id] = entry
        entries.size_bytes += added_bytes
        self.cached_bytes += added_bytes
        self._evict_programs()

    def _evict_programs(self) -> None:
        while self.cached_bytes > self._max_bytes:
            self.cached_bytes -= self._programs.popitem(last=False)[1].size_bytes


def measure_parts(parts: list[PromptPart]) -> int:
    return sum(len(part.content) for part in parts)
