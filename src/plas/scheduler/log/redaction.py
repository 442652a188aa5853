"""Removes the text of deleted programs from a commit of the log, for a backup."""

from collections.abc import Callable
from functools import cache, partial
from typing import Any

import msgspec

from plas.protocol.slots import SlotMap
from plas.scheduler.core.commits import encode_record
from plas.scheduler.log.records import CallSummary, CommitRecord, ProgramRecord

_decode_commit_record = msgspec.msgpack.Decoder(CommitRecord[msgspec.Raw]).decode
_decode_state = msgspec.msgpack.Decoder(ProgramRecord | None).decode
_decode_summary = msgspec.msgpack.Decoder(CallSummary).decode


class LogRedactor:
    """Removes programs that were deleted, and those that moved, which may be deleted elsewhere.

    `layout` is the store's row of that table. `has_tombstone` takes a shard and a program key.
    """

    def __init__(self, layout: dict[str, Any], has_tombstone: Callable[[int, str], bool]) -> None:
        self._cell = layout["cell"]
        self._has_tombstone = cache(has_tombstone)
        body = layout.get("slot_map")  # Schema version 6 lacks the column.
        self.slot_map = msgspec.msgpack.decode(body, type=SlotMap) if body else None

    def redact_record(
        self, shard: int, number: int, record: bytes, prompt_bytes: int
    ) -> tuple[bytes, list[tuple[int, int]]]:
        """Return the `record` of commit `number` without the entries of removed programs.

        Also return the offset and length of each range to erase from the commit's `prompt_bytes`.
        Those are the ranges that no remaining program refers to, because a program that is deleted
        in the commit that admits its call leaves no reference to that call's prompt.
        """
        commit, is_removed = _decode_commit_record(record), partial(self._is_removed, shard)
        keys = [entry.key for entry in commit.changes + commit.snapshots]
        keys += [prompt[0] for prompt in commit.imported_prompts]
        has_removed_key = any(map(is_removed, keys))
        if not (has_removed_key or (prompt_bytes and self._can_have_orphaned_prompt(commit))):
            return record, []
        commit.changes = [entry for entry in commit.changes if not is_removed(entry.key)]
        commit.snapshots = [entry for entry in commit.snapshots if not is_removed(entry.key)]
        locations = [prompt[2:] for prompt in commit.imported_prompts if not is_removed(prompt[0])]
        for entry in commit.changes:
            locations += [_decode_summary(summary).prompt_location for summary in entry.summaries]
            if state := _decode_state(entry.state):
                locations += [call.prompt_location for call in state.calls]
        kept_ranges = sorted(location[1:] for location in locations if location[0] == number)
        erased_ranges, start = [], 0
        for offset, length in (*kept_ranges, (prompt_bytes, 0)):
            if offset > start:
                erased_ranges.append((start, offset - start))
            start = max(start, offset + length)
        return encode_record(commit) if has_removed_key else record, erased_ranges

    def _can_have_orphaned_prompt(self, commit: CommitRecord[msgspec.Raw]) -> bool:
        """A backup by 0.2.0 removed a program's entry, but kept a prompt that had no reference.

        Only commits of 0.1.0 and 0.2.0 lack `written_at`. During a resize, they can also lack the
        reference to an open call's prompt that is still to be copied.
        """
        return commit.written_at is None and not (self.slot_map and self.slot_map.resize)

    def _is_removed(self, shard: int, key: str) -> bool:
        slot_map = self.slot_map
        return self._has_tombstone(shard, key) or (
            slot_map is not None
            and slot_map.resize is None
            and not slot_map.needs_migration()
            and slot_map.locate_key(key) != (self._cell, shard)
        )
