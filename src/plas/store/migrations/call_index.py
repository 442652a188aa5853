"""Derives the rows of the call index from the program rows of schema versions 6 to 9."""

from collections.abc import Iterable

import msgspec

from plas.protocol import call_keys
from plas.protocol.routing import build_program_key, split_program_key
from plas.store.interface import ProgramStatus

PAGE_ROW_COUNT = 200
EMPTY_IMPORT_STATE = msgspec.msgpack.encode([])
# Positions in the `ProgramRecord` of those versions.
_OPEN_CALLS_FIELD = 9
_REDIRECT_ID_FIELD = 18


class IndexedPage(msgspec.Struct):
    entries: list[tuple[int, bytes, str]] = []
    """The shard, the call key and the program key of each row of `call_index`."""
    redirects: list[tuple[int, str, str]] = []
    """The shard, the key and the target's key of each program row that only redirected one call ID.

    The row is deleted. An unfinished resize can have moved its target to another shard, and entries
    move only with a row. A target without a row therefore gets an empty `IMPORTING` one.
    """


def index_programs(rows: Iterable[tuple[int, str, int, bytes]]) -> IndexedPage:
    """`rows` have the shard, the key, the status and the state of programs."""
    page = IndexedPage()
    for shard, key, status, state in rows:
        keys, program_key = [], key
        if status == ProgramStatus.DELETED:
            # A tombstone without ID hashes can have had any call.
            id_hashes = call_keys.split_bytes(state, call_keys.DIGEST_BYTES)
            keys = call_keys.build_migrated_keys(key, id_hashes or [call_keys.ANY_CALL])
        elif status == ProgramStatus.DORMANT:
            record, summaries = msgspec.msgpack.decode(state)
            if len(record) > _REDIRECT_ID_FIELD and (target_id := record[_REDIRECT_ID_FIELD]):
                program_key = build_program_key(split_program_key(key)[0], target_id)
                page.redirects.append((shard, key, program_key))
            calls = [*map(msgspec.msgpack.decode, summaries), *record[_OPEN_CALLS_FIELD]]
            keys = call_keys.build_migrated_keys(key, [call_keys.hash_id(c[0]) for c in calls])
        page.entries += [(shard, call_key, program_key) for call_key in keys]
    return page
