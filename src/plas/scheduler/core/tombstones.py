"""The format of `Program.deleted_id_hashes`: a set of hashes of call IDs and model names."""

from plas.protocol.call_keys import DIGEST_BYTES, hash_id, split_bytes
from plas.scheduler.core.history import iterate_newest_first
from plas.scheduler.core.state import Program
from plas.scheduler.core.submission import has_recorded_model_names

# No call ID has a control character.
_HAS_NAMES_ID = "\x00"
_NAME_PREFIX = "\x01"
_CALL_NAME_PREFIX = "\x02"
_HAS_CALL_NAMES_ID = "\x03"

MAX_RESUBMISSION_COUNT = 64
"""Limits `Program.resubmission_hashes`, which each log entry of the program repeats."""


def hash_call_name(call_id: str, name_hash: bytes) -> bytes:
    """`name_hash` is `hash_id` of a model name of the call, or empty if none is recorded."""
    return hash_id(f"{_CALL_NAME_PREFIX}{name_hash.hex()}{_CALL_NAME_PREFIX}{call_id}")


def build_tombstone(program: Program) -> bytes:
    """Return the `deleted_id_hashes` of an explicit program."""
    ids = [*program.history, *program.open_calls]
    if has_recorded_model_names(program):
        ids += (_HAS_NAMES_ID, *(_NAME_PREFIX + name for name in program.model_names))
    hashes = list(map(hash_id, ids))
    if program.model_names and len(program.resubmission_hashes) < MAX_RESUBMISSION_COUNT:
        hashes += (hash_id(_HAS_CALL_NAMES_ID), *program.resubmission_hashes)
        records = (call.record for call in program.open_calls.values())
        for calls in (records, iterate_newest_first(program)):
            hashes += (hash_call_name(call.call_id, call.model_name_hash) for call in calls)
    return b"".join(hashes)


class Tombstone:
    """Answers the queries of `model_names.LivePart` for a deleted part."""

    def __init__(self, data: bytes) -> None:
        self._hashes = set(split_bytes(data, DIGEST_BYTES))

    def has_call(self, call_id: str) -> bool:
        return hash_id(call_id) in self._hashes

    def has_recorded_names(self) -> bool:
        return hash_id(_HAS_NAMES_ID) in self._hashes

    def has_name(self, name: str) -> bool:
        return hash_id(_NAME_PREFIX + name) in self._hashes

    def has_call_name(self, call_id: str, name: str) -> bool | None:
        hashes = self._hashes
        if hash_call_name(call_id, hash_id(name)) in hashes:
            return True
        if hash_id(_HAS_CALL_NAMES_ID) not in hashes or hash_call_name(call_id, b"") in hashes:
            return None
        return False
