"""Keeps each call in the call index if programs of several models have its key.

A key has one entry. So such a call also gets a key for each name of its model.
"""

from collections.abc import Iterable

from plas.admin.migration.offline_shard import OfflineShard
from plas.admin.migration.parts import Part
from plas.protocol.call_keys import DIGEST_BYTES, build_call_keys, compute_model_digest
from plas.scheduler.core.call_index import decode_entries
from plas.scheduler.core.programs import decode_snapshot
from plas.store.interface import ProgramStatus, ReadProgram

MAX_READ_KEY_COUNT = 1000


def list_logged_keys(key: str, part: Part) -> list[bytes]:
    """Return the keys of the calls of `part`. Those of a live program can lack their rows."""
    calls = (call for call in part.list_calls() if call.model in ("", part.model))
    return build_call_keys(key, (call.digest for call in calls if call.digest))


def build_model_keys(call_keys: Iterable[bytes], names: Iterable[str]) -> list[bytes]:
    unique_keys = sorted(set(call_keys))
    return [
        call_key[:DIGEST_BYTES] + compute_model_digest(call_key[DIGEST_BYTES:], name)
        for name in sorted(set(names))
        for call_key in unique_keys
    ]


class FirstModelIndex:
    """The call index of one of the first model's shards."""

    def __init__(self, model: str, shard: OfflineShard) -> None:
        self._model, self._shard = model, shard
        self._live_entries = {
            call_key: key
            for key, snapshot in shard.replay.snapshots.items()
            for call_key in list_logged_keys(key, Part.from_snapshot(model, snapshot, 1.0))
        }

    async def add_model_keys(self, key: str, call_keys: list[bytes]) -> None:
        """Index by model the calls that share one of the `call_keys` of the program `key`."""
        entries: dict[bytes, str] = {}
        for start in range(0, len(call_keys), MAX_READ_KEY_COUNT):
            read = ReadProgram(key, call_keys[start : start + MAX_READ_KEY_COUNT])
            entries |= decode_entries(await self._shard.read_checked(read), key)
        keys_by_program: dict[str, list[bytes]] = {}
        for call_key in call_keys:
            if other_key := self._live_entries.get(call_key) or entries.get(call_key):
                keys_by_program.setdefault(other_key, []).append(call_key)
        for other_key, shared_keys in keys_by_program.items():
            names, row = [self._model], await self._shard.read_row(other_key)
            if row is not None and row.status in (ProgramStatus.LIVE, ProgramStatus.DORMANT):
                aliases = decode_snapshot(row.state).record.alias_models
                names += (name for name, model in aliases.items() if model in ("", self._model))
            await self._shard.write_call_keys(other_key, build_model_keys(shared_keys, names))
