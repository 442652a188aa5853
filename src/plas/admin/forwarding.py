"""Rebuilds the forwarding records that a recovered store has lost. See journal/session-programs.md.

A program with a stored ID has a row from its first commit on, so the stores' keys list them all.
"""

from collections import defaultdict
from collections.abc import AsyncGenerator, Collection
from contextlib import aclosing

from plas.admin.stores import FleetStores
from plas.protocol.routing import encode_forwarding_record, get_public_id, get_session_hash
from plas.protocol.slots import ShardAddress, SlotMap
from plas.store.interface import Store, StoreState

PAGE_KEY_COUNT = 5000


async def rebuild_forwarding_records(
    stores: FleetStores,
    states: dict[int, StoreState],
    held_cells: Collection[int],
    hold_version: int,
    slot_map: SlotMap,
) -> None:
    """Give each program in `states` its record, if either belongs to one of `held_cells`.

    The other cells must have stored `slot_map`. Their owners are fenced before the scan, because
    only an owner with that map refuses a new program whose record was read before the hold.
    """
    async with aclosing(_iterate_session_keys(stores, states)) as pages:
        if await anext(pages, None) is None:
            return

    async def fence_owners(cell: int, store: Store) -> None:
        await store.raise_epochs(1 + max(row.epoch for row in states[cell].membership.shards))

    async def add_records(address: ShardAddress, records: dict[str, bytes]) -> None:
        cell, shard = address
        version = hold_version if cell in held_cells else 0
        await stores.run_operation(
            [cell], lambda _, store: store.add_tombstones(version, shard, records)
        )

    await stores.run_operation(states.keys() - held_cells, fence_owners)
    async for cell, keys in _iterate_session_keys(stores, states):
        records: defaultdict[ShardAddress, dict[str, bytes]] = defaultdict(dict)
        for key in keys:
            public_key = get_public_id(key)
            address = slot_map.locate_key(public_key)
            # A backup can bring back a program whose record an earlier recovery has given up.
            if cell in held_cells or address[0] in held_cells:
                records[address][public_key] = encode_forwarding_record(get_session_hash(key))
        for item in records.items():
            await add_records(*item)


async def _iterate_session_keys(
    stores: FleetStores, states: dict[int, StoreState]
) -> AsyncGenerator[tuple[int, list[str]], None]:
    """Yield the keys that have stored IDs, in pages that are not empty, each with its cell."""

    async def read_page(cell: int, shard: int, after_key: str) -> list[str]:
        pages = await stores.run_operation(
            [cell], lambda _, store: store.read_program_keys(shard, after_key, PAGE_KEY_COUNT)
        )
        return pages[cell]

    for cell, state in states.items():
        for row in state.membership.shards:
            keys = [""]
            while keys := await read_page(cell, row.shard, keys[-1]):
                if session_keys := list(filter(get_session_hash, keys)):
                    yield cell, session_keys
