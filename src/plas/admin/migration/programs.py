"""Copies the parts of a program into the shard that owns it from now on."""

import asyncio
from collections import Counter
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from typing import TypeVar

from plas.admin.migration.duplicates import FirstModelIndex, build_model_keys, list_logged_keys
from plas.admin.migration.offline_shard import OfflineShard
from plas.admin.migration.parts import Part, merge_records, order_results, renumber_calls
from plas.protocol.routing import split_program_key
from plas.protocol.slots import ShardAddress, SlotMap
from plas.scheduler.core.programs import decode_snapshot
from plas.scheduler.log.clocks import shift_times
from plas.scheduler.state.commits import encode_record
from plas.scheduler.state.history import decode_call
from plas.scheduler.state.lost_data import LOST_PROMPT_LOCATION, LOST_RESULT_ID
from plas.scheduler.state.records import NO_LOCATION, CallRecord, CallSummary, ProgramSnapshot
from plas.store.interface import (
    MAX_READ_BYTES,
    ProgramStatus,
    PromptReference,
    Read,
    ReadCallKeys,
    ReadPrompts,
    ReadResults,
    StoredProgram,
)

MAX_PAGE_LENGTH = 1000
T = TypeVar("T")


@dataclass
class StoredPart:
    model: str
    shard: OfflineShard
    row: StoredProgram

    def is_deleted(self) -> bool:
        return self.row.status == ProgramStatus.DELETED

    def decode(self) -> Part:
        snapshot = decode_snapshot(self.row.state)
        return Part.from_snapshot(self.model, snapshot, self.shard.time_scale)


class ProgramMigration:
    """No step changes a further model's shard, and one commit ends each program."""

    def __init__(self, slot_map: SlotMap, shards: Mapping[ShardAddress, OfflineShard]) -> None:
        self._slot_map = slot_map
        self._models = slot_map.model_table.models
        self._shards = shards
        self._first_indexes = {
            address: FirstModelIndex(self._models[0].name, shard)
            for address, shard in shards.items()
            if not slot_map.model_table.legacy_model_indexes.get(address[0])
        }

    async def migrate_program(self, key: str) -> None:
        """Do nothing if the program has been migrated already."""
        first, further = await self._find_parts(key)
        if not further or (first and not first.is_deleted() and _is_migrated(first)):
            return
        target = self._shards[self._list_addresses(key, 0)[0]]
        await target.drop_import(key)  # An open resize would continue it at another call.
        target = first.shard if first else target
        part_keys = await asyncio.gather(*(self._prepare_call_keys(key, part) for part in further))
        call_keys = [call_key for keys in part_keys for call_key in keys]
        stored_parts = [first, *further] if first else further
        if all(part.is_deleted() for part in stored_parts):
            await target.write_program(key, None, call_keys=call_keys)
        else:
            await self._merge_parts(key, stored_parts, target, call_keys)

    async def count_missing_calls(self, key: str) -> int:
        """Return how many calls of the further models the program's new shard lacks."""
        first, further = await self._find_parts(key)
        parts = [part.decode() for part in further if not part.is_deleted()]
        expected = Counter({part.model: part.record.call_count for part in parts})
        calls = first.decode().list_calls() if first and not first.is_deleted() else []
        return (expected - Counter(call.model for call in calls)).total()

    async def _prepare_call_keys(self, key: str, stored: StoredPart) -> list[bytes]:
        """Return the new keys of a further model's part, once they can hide no other call."""
        call_keys, names = await stored.shard.read_values(ReadCallKeys(key)), [stored.model]
        if not stored.is_deleted():
            part = stored.decode()
            call_keys = sorted({*call_keys, *list_logged_keys(key, part)})
            names += part.record.alias_models
        for address in self._list_addresses(key, 0):
            await self._first_indexes[address].add_model_keys(key, call_keys)
        return [*call_keys, *build_model_keys(call_keys, names)]

    def _list_addresses(self, key: str, model_index: int) -> list[ShardAddress]:
        """During a resize, the source has a part until the target has imported it."""
        slot_map = self._slot_map
        slot = slot_map.compute_slot(*split_program_key(key)) + model_index * slot_map.count_slots()
        shards = (item.get_shard(slot) for item in (slot_map.assignment, slot_map.get_source()))
        # A recovery can have given the slots of a lost cell to one of another model.
        indexes = slot_map.model_table.legacy_model_indexes
        return [shard for shard in dict.fromkeys(shards) if indexes.get(shard[0], 0) == model_index]

    async def _find_parts(self, key: str) -> tuple[StoredPart | None, list[StoredPart]]:
        """Return the program's part in the first model, and those in the further ones."""

        async def find_part(model_index: int) -> StoredPart | None:
            for shard in (self._shards[item] for item in self._list_addresses(key, model_index)):
                row = await shard.read_row(key)
                if row is not None and row.status != ProgramStatus.IMPORTING:
                    return StoredPart(self._models[model_index].name, shard, row)
            return None

        first, *further = await asyncio.gather(*map(find_part, range(len(self._models))))
        return first, list(filter(None, further))

    async def _merge_parts(
        self, key: str, stored_parts: list[StoredPart], target: OfflineShard, call_keys: list[bytes]
    ) -> None:
        tombstones = {part.model: part.row.state for part in stored_parts if part.is_deleted()}
        shards = {part.decode(): part.shard for part in stored_parts if not part.is_deleted()}
        parts = list(shards)
        texts = {
            part: [
                (c, (key, c.index, *c.prompt_location))
                for c in part.list_calls()
                if part.has_text(c)
            ]
            for part in parts
        }
        own_ids = {s.result_id for part in parts if shards[part] is target for s in part.summaries}
        for part, shard in shards.items():
            sized_ids = [(summary.result_id, summary.result_bytes) for summary in part.summaries]
            for page in _split_pages(sized_ids):
                bodies = await _read_page(shard, page, ReadResults)
                part.results += [decode_call(body) if body else None for body in bodies]
        results = order_results(parts)
        renumber_calls(parts)
        for part, shard in shards.items():
            if shard is not target:
                await _copy_prompts(part, texts[part], shard, target)
                _move_record(part, shard, target)
        staged_ids, models = [], {part.model for part in parts if shards[part] is target}
        for sequence, (summary, result) in enumerate(results, 1):
            if result is None:
                summary.result_id = LOST_RESULT_ID
            elif summary.model in models and result.sequence == sequence:
                own_ids.remove(summary.result_id)
            else:
                result.sequence = sequence
                summary.result_id = await target.stage_result(encode_record(result))
                staged_ids.append(summary.result_id)
        retired_models = [model.name for model in self._models if model.is_retired]
        record = merge_records(parts, tombstones, retired_models)
        is_live = any(part.row.status == ProgramStatus.LIVE for part in stored_parts)
        await target.write_program(
            key,
            ProgramSnapshot(record, [encode_record(summary) for summary, _ in results]),
            is_live=is_live or bool(record.calls or record.abandonments),
            call_keys=call_keys,
            result_ids=staged_ids,
            dropped_result_ids=own_ids,
        )


def _is_migrated(first: StoredPart) -> bool:
    record = decode_snapshot(first.row.state).record
    has_other_model = any(member.model not in ("", first.model) for member in record.members)
    return has_other_model or bool(record.deleted_part_hashes)


def _split_pages(sized_items: Sequence[tuple[T, int]]) -> list[list[T]]:
    pages: list[list[T]] = []
    page_bytes = MAX_READ_BYTES
    for item, size_bytes in sized_items:
        if page_bytes >= MAX_READ_BYTES or len(pages[-1]) >= MAX_PAGE_LENGTH:
            pages.append([])
            page_bytes = 0
        pages[-1].append(item)
        page_bytes += size_bytes
    return pages


async def _read_page(
    shard: OfflineShard, items: list[T], build_read: Callable[[list[T]], Read]
) -> Sequence[bytes | None]:
    """Return the value of each item, or None if the store has lost it."""
    values = (await shard.read(build_read(items))).values
    if len(values) == len(items):
        return values
    results = await asyncio.gather(*(shard.read(build_read([item])) for item in items))
    return [result.values[0] if result.values else None for result in results]


async def _copy_prompts(
    part: Part,
    texts: list[tuple[CallSummary | CallRecord, PromptReference]],
    source: OfflineShard,
    target: OfflineShard,
) -> None:
    """`texts` has each call that has text, with the reference to that text in `source`."""
    for call in part.list_calls():
        call.prompt_location = NO_LOCATION
    for page in _split_pages([(text, text[1][-1]) for text in texts]):
        contents = await _read_page(source, [reference for _, reference in page], ReadPrompts)
        for (call, (key, *_)), content in zip(page, contents, strict=True):
            if content is None:
                call.prompt_location = LOST_PROMPT_LOCATION
            else:
                call.prompt_location = await target.stage_prompt(key, call.index, content)


def _move_record(part: Part, source: OfflineShard, target: OfflineShard) -> None:
    """Charge each attempt its ceiling, as if its host were lost. Its ID can exist in `target`."""
    record = part.record
    record.settled_service_us += sum(attempt.ceiling_us for attempt in record.attempts)
    record.attempts = []
    if record.calls:
        shift_times(record, target.written_at - source.written_at)
