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
from plas.protocol.slots import SLOTS_PER_INITIAL_SHARD, ShardAddress, SlotMap
from plas.runtime.directory import Owner

FALLBACK_ROOT_COUNT = 4
"""The first is in another cell than its root until a resize, after which any of them can be."""
CANDIDATE_ROOT_COUNT = 16
"""The remaining roots up to this count are the candidates for two further fallback roots."""
FURTHER_ROOTS_VERSION = 6
"""The first fleet version whose gateways all search the further fallback roots."""
OUTAGE_TIMEOUT_S = 6.0
"""A shard without an owner or a store for this long is out. A failover takes about 4 s."""
CONNECT_TIMEOUT_S = 1.0
"""How long a request waits for the first announcement of a cell."""
POLL_INTERVAL_S = 0.02


class Location(NamedTuple):
    """The shards that a new call of `root` needs: that of its slot, and a moving slot's sources."""

    root: str
    holders: dict[ShardAddress, Owner]

    def list_cells(self) -> list[int]:
        return [cell for cell, _ in self.holders]

    def list_lost_cells(self) -> list[int]:
        return [cell for (cell, _), owner in self.holders.items() if owner.lost_at is not None]

    def get_loss_time(self) -> float | None:
        """Return the earliest `Owner.lost_at`."""
        times = [owner.lost_at for owner in self.holders.values() if owner.lost_at is not None]
        return min(times) if times else None

    def get_return_time(self) -> float:
        return max(owner.returned_at for owner in self.holders.values())

    def is_available(self) -> bool:
        return self.get_loss_time() is None

    def is_lost_for(self, duration_s: float) -> bool:
        lost_at = self.get_loss_time()
        return lost_at is not None and time.monotonic() - lost_at >= duration_s

    def is_connecting(self) -> bool:
        was_heard = all(owner.epoch for owner in self.holders.values())
        return not (was_heard or self.is_lost_for(CONNECT_TIMEOUT_S))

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


def list_fallback_roots(slot_map: SlotMap, tenant: str, root: str) -> list[str]:
    """Return all of them. The result selects where a call ID is stored, so no resize changes it.

    A shard that gives up slots keeps its first ones, so the two further roots rarely share a cell.
    """
    roots = derive_fallback_roots(slot_map, tenant, root, CANDIDATE_ROOT_COUNT)
    candidates = sorted(
        roots[FALLBACK_ROOT_COUNT:],
        key=lambda item: slot_map.compute_slot(tenant, item) % SLOTS_PER_INITIAL_SHARD,
    )
    return [*roots[:FALLBACK_ROOT_COUNT], candidates[0], candidates[-1]]


def list_locations(owners: Owners, tenant: str, root: str) -> list[Location]:
    """Return the location of `root`, and then those of the fallback roots that can be in use."""
    slot_map = owners.slot_map
    if slot_map.resize or slot_map.resized_slot_count:
        fallback_roots = list_fallback_roots(slot_map, tenant, root)
    else:
        fallback_roots = derive_fallback_roots(slot_map, tenant, root, 1)
    return [locate_root(owners, tenant, item) for item in (root, *fallback_roots)]


def has_slot_map(owners: Owners, tenant: str, root: str) -> bool:
    """Return whether the gateway has the fleet's map, which can be the configuration's."""
    if owners.slot_map.version:
        return True
    locations = list_locations(owners, tenant, root)
    links = (owners.cells.use_link(cell) for item in locations for cell in item.list_cells())
    return any(link.directory.has_current_map() for link in links)


def locate_root(owners: Owners, tenant: str, root: str) -> Location:
    return Location(root, owners.cells.list_holders(tenant, root))


async def wait_while(condition: Callable[[], bool]) -> None:
    while condition():
        await asyncio.sleep(POLL_INTERVAL_S)
