"""Removes the text of deleted programs from a commit of the log, for a backup."""

from collections.abc import Callable
from functools import cache, partial
from typing import Any

import msgspec

from plas.protocol.routing import split_program_key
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
        self, shard: int, number: int, record: bytes
    ) -> tuple[bytes, list[tuple[int, int]]]:
        """Return the `record` of commit `number` without the entries of removed programs.

        Also return the offset and length of each of those programs' prompts in that commit.
        """
        commit, is_removed = _decode_commit_record(record), partial(self._is_removed, shard)
        locations = [prompt[2:] for prompt in commit.imported_prompts if is_removed(prompt[0])]
        if removed := [e for e in commit.changes + commit.snapshots if is_removed(e.key)]:
            commit.changes = [entry for entry in commit.changes if not is_removed(entry.key)]
            commit.snapshots = [entry for entry in commit.snapshots if not is_removed(entry.key)]
            record = encode_record(commit)
        for entry in removed:
            locations += [_decode_summary(summary).prompt_location for summary in entry.summaries]
            if state := _decode_state(entry.state):
                locations += [call.prompt_location for call in state.calls]
        return record, [location[1:] for location in locations if location[0] == number]

    def _is_removed(self, shard: int, key: str) -> bool:
        slot_map = self.slot_map
        return self._has_tombstone(shard, key) or (
            slot_map is not None
            and slot_map.resize is None
            and slot_map.locate_program(*split_program_key(key)) != (self._cell, shard)
        )
