"""Where a new conversation goes while the shard of its root is out. See journal/cell-outage.md.

Every gateway derives the same *fallback roots* from a root. A program that starts under one of
them is *diverted*. Stored call IDs and tool call IDs depend on this derivation.
"""

import asyncio
import itertools
import time
from collections.abc import Callable
from typing import NamedTuple

from xxhash import xxh3_64_hexdigest

from plas.gateway.identifiers import DERIVED_ID_PREFIX
from plas.gateway.owners import Owners
from plas.protocol.routing import locate_program
from plas.protocol.slots import SlotMap
from plas.runtime.directory import Owner

FALLBACK_ROOT_COUNT = 4
"""The first is in another cell than its root until a resize, after which any of them can be."""
OUTAGE_TIMEOUT_S = 6.0
"""A shard without an owner or a store for this long is out. A failover takes about 4 s."""
CONNECT_TIMEOUT_S = 1.0
"""How long a request waits for the first announcement of a cell."""
POLL_INTERVAL_S = 0.02


class Location(NamedTuple):
    root: str
    cell: int
    owner: Owner

    def is_available(self) -> bool:
        return self.owner.lost_at is None

    def is_lost_for(self, duration_s: float) -> bool:
        lost_at = self.owner.lost_at
        return lost_at is not None and time.monotonic() - lost_at >= duration_s

    def is_connecting(self) -> bool:
        return not (self.owner.epoch or self.is_lost_for(CONNECT_TIMEOUT_S))

    def is_failing_over(self) -> bool:
        return not (self.is_available() or self.is_lost_for(OUTAGE_TIMEOUT_S))


def derive_fallback_roots(
    slot_map: SlotMap, tenant: str, root: str, count: int = FALLBACK_ROOT_COUNT
) -> list[str]:
    """No resize changes the result."""
    cell_count = slot_map.initial_cell_count

    def is_in_other_cell(other_root: str) -> bool:
        return cell_count == 1 or locate_program(tenant, other_root, cell_count, 1) != address

    address = locate_program(tenant, root, cell_count, 1)
    hashes = (xxh3_64_hexdigest(root.encode(), seed) for seed in itertools.count(1))
    roots = (DERIVED_ID_PREFIX + root_hash for root_hash in hashes)
    return list(itertools.islice(filter(is_in_other_cell, roots), count))


def list_locations(owners: Owners, tenant: str, root: str) -> list[Location]:
    """Return the location of `root`, and then those of the fallback roots that can be in use."""
    slot_map = owners.slot_map
    count = FALLBACK_ROOT_COUNT if slot_map.resize or slot_map.resized_slot_count else 1
    roots = (root, *derive_fallback_roots(slot_map, tenant, root, count))
    return [locate_root(owners, tenant, item) for item in roots]


def locate_root(owners: Owners, tenant: str, root: str) -> Location:
    cell, shard = owners.slot_map.locate_program(tenant, root)
    return Location(root, cell, owners.cells.use_link(cell).directory.get_owner(shard))


async def wait_while(condition: Callable[[], bool]) -> None:
    while condition():
        await asyncio.sleep(POLL_INTERVAL_S)
