"""The versioned map from hash slots to shards.

Each shard that a fleet is created with stands for `SLOTS_PER_INITIAL_SHARD` consecutive slots, so
version 0 of the map agrees with `locate_program` and needs no storage.
"""

from bisect import bisect_right
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping
from itertools import accumulate, pairwise

import msgspec

from plas.protocol.base import Message
from plas.protocol.models import ModelTable
from plas.protocol.routing import hash_program, split_program_key
from plas.protocol.settings import Limits
from plas.protocol.versions import MIN_PROTOCOL_VERSION

SLOTS_PER_INITIAL_SHARD = 1 << 16
FIRST_INITIALIZED_VERSION = 5
"""That of release 0.5.0, which has introduced `plas init` and `SlotMap.fleet_version`."""

ShardAddress = tuple[int, int]
"""The index of a cell, and of a shard in that cell."""
SlotRange = tuple[int, int, ShardAddress]
"""The first slot, the slot after the last one, and their shard."""


class Assignment(msgspec.Struct, array_like=True, frozen=True):
    """`shards[i]` has the slots from `boundaries[i]` to before `boundaries[i + 1]`."""

    boundaries: list[int]
    shards: list[ShardAddress]

    def get_shard(self, slot: int) -> ShardAddress:
        return self.shards[bisect_right(self.boundaries, slot) - 1]

    def iterate_ranges(self) -> Iterator[SlotRange]:
        return zip(self.boundaries, self.boundaries[1:], self.shards, strict=False)

    def list_ranges(self, cell: int) -> list[SlotRange]:
        return [item for item in self.iterate_ranges() if item[2][0] == cell]

    def count_slots(self) -> Counter[ShardAddress]:
        counts: Counter[ShardAddress] = Counter()
        for start, end, shard in self.iterate_ranges():
            counts[shard] += end - start
        return counts


class CellEntry(msgspec.Struct, array_like=True, frozen=True):
    """A cell's addresses let a node reach it even if the node's configuration predates it."""

    shard_count: int
    schedulers: list[str] = []
    gateways: list[str] = []


class Resize(msgspec.Struct, array_like=True, frozen=True):
    """A change of the assignment that is in progress. It moves each slot at most once."""

    resize_id: int
    """The version of the map that began it."""
    source: Assignment
    target_cells: dict[int, CellEntry]
    target: Assignment | None = None
    """None until every shard of `target_cells` has an engine, and so a capacity."""
    progress: float = 0.0
    """The share of the moving slots that `SlotMap.assignment` gives to their target."""
    desired_engine_counts: dict[int, float] = {}
    """Each model's demand when `target` was planned, by the model's index. A shard's estimate
    changes by the share of it that the shard gains or loses, so their sum stays constant."""
    legacy_is_stored_by_all_shards: bool = False
    """Unused since 0.5.0."""
    earlier_sources: list[Assignment] = []
    """Set by a recovery whose backups have a slot in further shards. Each has the programs that
    `source` and those before it in this list lack. A shard that a slot repeats counts once."""


class RecoveryScope(msgspec.Struct, array_like=True, frozen=True):
    """What `plas recover` knew of the fleet. A stale configuration can omit an added cell."""

    cell_count: int
    """It has read or given up the cells below this index."""
    map_version: int
    """Of the latest map that it has read, apart from those of earlier recoveries."""


class SlotMap(Message):
    version: int
    initial_cell_count: int
    initial_shard_count: int
    cells: dict[int, CellEntry]
    """During a resize, this includes both the added and the removed cells and shards."""
    assignment: Assignment
    resize: Resize | None = None
    model_table: ModelTable = ModelTable()
    resized_slot_count: int = 0
    """The number of slots when the last resize ended."""
    legacy_skipped_versions: list[tuple[int, int]] = []
    """Unused since 0.5.0."""
    min_map_versions: dict[int, int] = {}
    """By cell, a version that its store has recorded. A store with an earlier map has lost data."""
    max_body_bytes: int = Limits().body_bytes
    """The highest `limits.body_bytes` so far. Gateways read the repeats of calls up to it."""
    recovery_scope: RecoveryScope | None = None
    """Of the recoveries since the last resize began, unless they gave up all unlisted cells."""
    last_recovery_version: int = 0
    """The version that `plas recover` has last written. See `Submit.forwarded_version`."""
    fleet_version: int = 0
    """Set by `plas init` and `plas upgrade --finalize`. Read it with `get_fleet_version`."""
    initial_fleet_version: int = 0
    """0 until release 0.6.0 has set it. Read it with `get_initial_fleet_version`."""

    def get_fleet_version(self) -> int:
        """Return the protocol version whose formats the fleet writes.

        A store has this version's schema before it has this map. An offline migration raises the
        schema to that of `MIN_PROTOCOL_VERSION`, and leaves the map.
        """
        return max(self.fleet_version, MIN_PROTOCOL_VERSION)

    def get_initial_fleet_version(self) -> int:
        """Return the version with which the fleet began, or 4 for any before `plas init` existed.

        Release 0.5.0 has set `fleet_version` only in a new fleet.
        """
        has_init = self.fleet_version == FIRST_INITIALIZED_VERSION
        return self.initial_fleet_version or FIRST_INITIALIZED_VERSION - (0 if has_init else 1)

    def may_have_legacy_calls(self) -> bool:
        """Return whether a release before 0.5.0 can have stored calls in the fleet."""
        return self.get_initial_fleet_version() < FIRST_INITIALIZED_VERSION

    def get_source(self) -> Assignment:
        """Return the assignment before the open resize, or else the current one."""
        return self.resize.source if self.resize else self.assignment

    def list_assignments(self) -> list[Assignment]:
        """Return the current assignment, and then those from which programs are still moving."""
        resize = self.resize
        return [self.assignment, *([resize.source, *resize.earlier_sources] if resize else ())]

    def list_holders(self, slot: int) -> list[ShardAddress]:
        """Return the owner of `slot` and its sources. The first copy of a program is current."""
        return list(dict.fromkeys(item.get_shard(slot) for item in self.list_assignments()))

    def list_key_holders(self, key: str) -> list[ShardAddress]:
        return self.list_holders(self.compute_key_slot(key))

    def list_sources(self, rank: int) -> list[ShardAddress]:
        """Return the shards that have the index `rank` among the holders of some slot."""
        starts = {slot for item in self.list_assignments() for slot in item.boundaries[:-1]}
        return sorted({s for slot in starts for s in self.list_holders(slot)[rank : rank + 1]})

    def has_slots(self, cell: int) -> bool:
        return any(item.list_ranges(cell) for item in self.list_assignments())

    def get_deciding_cell(self) -> int:
        """Return the cell whose store decides the next version."""
        return min(self.assignment.shards)[0]

    def needs_migration(self) -> bool:
        """Return whether each model has its own cells and slots, as in releases 0.3.0 and 0.4.0."""
        return any(self.model_table.legacy_model_indexes.values())

    def count_slots(self) -> int:
        return self.initial_cell_count * self.initial_shard_count * SLOTS_PER_INITIAL_SHARD

    def compute_slot(self, tenant: str, program_id: str) -> int:
        key_hash, shard_count = hash_program(tenant, program_id), self.initial_shard_count
        quotient, cell = divmod(key_hash >> 32, self.initial_cell_count)
        initial_shard = cell * shard_count + (key_hash & 0xFFFFFFFF) % shard_count
        return initial_shard * SLOTS_PER_INITIAL_SHARD + quotient % SLOTS_PER_INITIAL_SHARD

    def locate_program(self, tenant: str, program_id: str) -> ShardAddress:
        return self.assignment.get_shard(self.compute_slot(tenant, program_id))

    def compute_key_slot(self, key: str) -> int:
        return self.compute_slot(*split_program_key(key))

    def locate_key(self, key: str) -> ShardAddress:
        return self.assignment.get_shard(self.compute_key_slot(key))

    def get_shard_count(self, cell: int) -> int:
        return self.cells[cell].shard_count if cell in self.cells else 0

    def has_shard(self, address: ShardAddress) -> bool:
        return address[1] < self.get_shard_count(address[0])

    def count_removed_slots(self) -> Counter[ShardAddress]:
        """Return the former slot count of each shard that the open resize removes."""
        if self.resize is None:
            return Counter()
        counts = self.resize.source.count_slots()
        for source in self.resize.earlier_sources:
            counts |= source.count_slots()
        for shard in list_shards(self.resize.target_cells):
            del counts[shard]
        return counts


class SlotMapCache:
    """The latest map that one process knows."""

    def __init__(self, initial: SlotMap, on_change: Callable[[], None] = lambda: None) -> None:
        self.current = initial
        self._on_change = on_change

    def get_known_fleet_version(self) -> int:
        """Return 0 while the map is only the configuration's."""
        return self.current.get_fleet_version() if self.current.version else 0

    def update(self, slot_map: SlotMap) -> None:
        if slot_map.version > self.current.version:
            self.current = slot_map
            self._on_change()


def list_shards(cells: Mapping[int, CellEntry]) -> list[ShardAddress]:
    return [(cell, shard) for cell in sorted(cells) for shard in range(cells[cell].shard_count)]


def build_initial_map(cells: list[CellEntry]) -> SlotMap:
    """Return version 0 of the map of a fleet whose `cells` have equal shard counts."""
    entries = dict(enumerate(cells))
    shards = list_shards(entries)
    boundaries = [index * SLOTS_PER_INITIAL_SHARD for index in range(len(shards) + 1)]
    return SlotMap(0, len(cells), cells[0].shard_count, entries, Assignment(boundaries, shards))


def plan_assignment(current: Assignment, weights: Mapping[ShardAddress, float]) -> Assignment:
    """Give each shard slots in proportion to its weight, and move few slots.

    No cell both sends slots to another cell and receives some, so a backup can copy sources first.
    """
    return merge_ranges(_plan_ranges(list(current.iterate_ranges()), weights))


def _plan_ranges(
    current: list[SlotRange], weights: Mapping[ShardAddress, float]
) -> list[SlotRange]:
    slots_per_weight = sum(end - start for start, end, _ in current) / sum(weights.values())
    ends = [round(total * slots_per_weight) for total in accumulate(weights.values(), initial=0.0)]
    quotas = {
        shard: end - start for shard, (start, end) in zip(weights, pairwise(ends), strict=True)
    }
    ranges: list[SlotRange] = []

    def assign_slots(start: int, end: int, shard: ShardAddress) -> int:
        slot_count = min(end - start, quotas.get(shard, 0))
        if slot_count:
            quotas[shard] -= slot_count
            ranges.append((start, start + slot_count, shard))
        return start + slot_count

    def fill_shards(start: int, end: int, shards: Iterable[ShardAddress]) -> int:
        for shard in shards:
            start = assign_slots(start, end, shard)
        return start

    free_ranges = [(assign_slots(start, end, shard), end, shard) for start, end, shard in current]
    leaving_ranges = [
        (fill_shards(start, end, (shard for shard in quotas if shard[0] == cell)), end)
        for start, end, (cell, _) in free_ranges
        if start < end
    ]
    for start, end in leaving_ranges:
        fill_shards(start, end, quotas)
    return sorted(ranges)


def interpolate_assignment(source: Assignment, target: Assignment, progress: float) -> Assignment:
    """Return `source` with the share `progress` of each moving range given to its target."""
    ranges: list[SlotRange] = []
    for start, end in pairwise(sorted({*source.boundaries, *target.boundaries})):
        middle = start + round((end - start) * progress)
        ranges += [(start, middle, target.get_shard(start)), (middle, end, source.get_shard(start))]
    return merge_ranges(ranges)


def has_missed_change(stored: SlotMap, offered: SlotMap, cell: int) -> bool:
    """Return whether the store of `cell`, which has the map `stored`, must not take `offered`.

    A store records a resize before its slots change, and gets a recovery's map from the command.
    """
    if offered.version <= stored.version:
        return False
    if stored.version < offered.min_map_versions.get(cell, 0):
        return True
    # Maps of earlier releases lack the minimum, as do those of a recovery that missed the cell.
    ranges = offered.get_source().list_ranges(cell)
    expected = (stored.get_source(), stored.resize and stored.resize.target)
    return all(ranges != assignment.list_ranges(cell) for assignment in expected if assignment)


def find_missed_cell(recovered: SlotMap, earlier: SlotMap) -> int | None:
    """Return a cell that has slots in `earlier`, and that the recovery did not know."""
    scope = recovered.recovery_scope
    if scope is None or not scope.map_version < earlier.version < recovered.version:
        return None
    cells = (cell for cell in sorted(earlier.cells) if cell >= scope.cell_count)
    return next(filter(earlier.has_slots, cells), None)


def merge_ranges(ranges: Iterable[SlotRange]) -> Assignment:
    assignment = Assignment([0], [])
    for start, end, shard in ranges:
        if assignment.shards[-1:] == [shard]:
            assignment.boundaries[-1] = end
        elif start < end:
            assignment.boundaries.append(end)
            assignment.shards.append(shard)
    return assignment
