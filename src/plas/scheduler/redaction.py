"""Removes the text of deleted programs from a commit of the log, for a backup."""

from collections.abc import Callable

import msgspec

from plas.scheduler.commits import encode_record
from plas.scheduler.log import CommitRecord
from plas.scheduler.records import CallSummary, ProgramRecord

_decode_commit_record = msgspec.msgpack.Decoder(CommitRecord[msgspec.Raw]).decode
_decode_state = msgspec.msgpack.Decoder(ProgramRecord | None).decode
_decode_summary = msgspec.msgpack.Decoder(CallSummary).decode


def redact_record(
    number: int, record: bytes, is_deleted: Callable[[str], bool]
) -> tuple[bytes, list[tuple[int, int]]]:
    """Return the `record` of commit `number` without the entries of deleted programs.

    Also return the offset and length of each of those programs' prompts in that commit.
    """
    commit = _decode_commit_record(record)
    removed = [entry for entry in commit.changes + commit.snapshots if is_deleted(entry.key)]
    if not removed:
        return record, []
    commit.changes = [entry for entry in commit.changes if not is_deleted(entry.key)]
    commit.snapshots = [entry for entry in commit.snapshots if not is_deleted(entry.key)]
    locations = []
    for entry in removed:
        locations += [_decode_summary(summary).prompt_location for summary in entry.summaries]
        if state := _decode_state(entry.state):
            locations += [call.prompt_location for call in state.calls]
    return encode_record(commit), [location[1:] for location in locations if location[0] == number]
