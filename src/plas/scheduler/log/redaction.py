"""Removes the text of deleted programs from a commit of the log, for a backup."""

from collections.abc import Callable, Iterable
from functools import cache, partial
from typing import Any

import msgspec

from plas.protocol.slots import SlotMap
from plas.scheduler.state.commits import encode_record
from plas.scheduler.state.records import CallSummary, CommitRecord, ImportPosition, ProgramRecord
from plas.store.interface import TOMBSTONE_STATUSES
from plas.store.migrations.catalog import check_schema_version

_ENCODED_NONE = msgspec.Raw(encode_record(None))
_decode_commit_record = msgspec.msgpack.Decoder(CommitRecord[msgspec.Raw]).decode
_decode_state = msgspec.msgpack.Decoder(ProgramRecord | None).decode
_decode_summary = msgspec.msgpack.Decoder(CallSummary).decode


class LogRedactor:
    """Removes programs that were deleted, and those that moved, which may be deleted elsewhere.

    `layout` is the store's row of that table. `read_status` takes a shard and a program key, and
    returns the status of that row, if any. `list_records` returns the shard, the number and the
    record of each commit, in any order.
    """

    def __init__(
        self,
        layout: dict[str, Any],
        read_status: Callable[[int, str], int | None],
        list_records: Callable[[], Iterable[tuple[int, int, bytes]]],
    ) -> None:
        check_schema_version(layout["schema_version"])  # Encoding drops unknown fields.
        self._cell = layout["cell"]
        self._read_status = cache(read_status)
        body = layout.get("slot_map")  # Schema version 6 lacks the column.
        self.slot_map = msgspec.msgpack.decode(body, type=SlotMap) if body else None
        self.import_positions: list[ImportPosition] = []
        self._live_keys: set[tuple[int, str]] = set()
        """With their shards. These two are set only during a resize."""
        if self.slot_map and self.slot_map.resize:
            self._scan_log(list_records())

    def _scan_log(self, records: Iterable[tuple[int, int, bytes]]) -> None:
        last_entries: dict[tuple[int, str], tuple[int, bool]] = {}
        last_positions: dict[int, tuple[int, tuple[ImportPosition, ...]]] = {}
        for shard, number, record in records:
            commit = _decode_commit_record(record)
            if commit.shard and number > last_positions.get(shard, (0,))[0]:
                last_positions[shard] = number, commit.shard.import_positions
            for entry in commit.changes + commit.snapshots:
                if number >= last_entries.get((shard, entry.key), (0,))[0]:
                    last_entries[shard, entry.key] = number, entry.state != _ENCODED_NONE
        self._live_keys = {item for item, (_, is_live) in last_entries.items() if is_live}
        self.import_positions = [item for _, items in last_positions.values() for item in items]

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
        slot_map, status = self.slot_map, self._read_status(shard, key)
        if status in TOMBSTONE_STATUSES:
            return True
        if slot_map is None or slot_map.needs_migration():
            return False
        holders, address = slot_map.list_key_holders(key), (self._cell, shard)
        if address not in holders or len(holders) == 1:
            return address not in holders
        # The source of a move has a program until its purge, and the target from its import.
        return status is None and (shard, key) not in self._live_keys
