"""Moves the stored programs of a resize that has stalled, as it does if its coordinator dies.

A program that has been exported but not imported has no owner that would run its open calls.
"""

import asyncio
from contextlib import suppress
from functools import partial

from plas.gateway.http.exchange import HttpError
from plas.gateway.moves import move_program
from plas.gateway.owners import Owners
from plas.protocol.moves import ListPrograms, Move, ProgramKeys
from plas.protocol.slots import ShardAddress, SlotMap

STALL_TIMEOUT_S = 20.0
"""How long a resize can have one version of the slot map before the gateways move its programs."""
CONCURRENT_MOVE_COUNT = 8


async def move_stalled_programs(owners: Owners) -> None:
    """Run until cancelled. Any node can repeat a move, so a coordinator can be running too."""
    while True:
        slot_map = owners.slot_map
        await asyncio.sleep(STALL_TIMEOUT_S)
        if owners.slot_map is not slot_map or slot_map.resize is None:
            continue
        for source in slot_map.list_sources(1):
            if source[0] == owners.cells.own_cell:
                with suppress(HttpError):
                    await _move_stored_programs(owners, slot_map, slot_map.resize.resize_id, source)


async def _move_stored_programs(
    owners: Owners, slot_map: SlotMap, resize_id: int, source: ShardAddress
) -> None:
    (cell, shard), stride = source, CONCURRENT_MOVE_COUNT
    fetch = partial(owners.fetch, timeout_s=owners.settings.outcome_timeout_s)

    async def move_programs(keys: list[str]) -> None:
        with suppress(HttpError):
            for key in keys:
                target = slot_map.locate_key(key)
                move = Move(key, resize_id, slot_map.version, source, target, purges_source=True)
                if owners.slot_map is slot_map:
                    await move_program(fetch, move)

    after_key: str | None = ""
    while after_key is not None and owners.slot_map is slot_map:
        page = await fetch(cell, ListPrograms(0, shard, slot_map.version, after_key))
        if not isinstance(page, ProgramKeys):
            return
        # A shard also lists stale copies, and those that only a later map has reassigned.
        keys = [key for key in page.keys if slot_map.list_key_holders(key)[1:2] == [source]]
        await asyncio.gather(*(move_programs(keys[index::stride]) for index in range(stride)))
        after_key = page.last_key
