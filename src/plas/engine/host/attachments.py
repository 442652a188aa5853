"""Which shards a host talks to, and which of its engines each of them has. It performs no I/O."""

import logging
from collections.abc import Callable
from itertools import filterfalse

from xxhash import xxh3_64_intdigest

from plas.engine.host.group import EngineGroup
from plas.engine.host.hosted_engine import HostedEngine
from plas.engine.interface import ShareableEngine
from plas.protocol.engines import AttachEngine, AttachmentCommand
from plas.protocol.slots import ShardAddress, SlotMap

SEARCH_TICKS = 8
"""A host that has lost all of its shards tries another cell for this many heartbeats."""
RETURN_TICKS = 5
"""After an outage of all shards, the others get this many heartbeats to follow the first one."""
TAKEOVER_TICKS = 20
"""While the host's cell has a working shard, a failed one gets this many more heartbeats. Its
takeover can follow a failover of the store, and its backlog then needs all of its engines."""

logger = logging.getLogger(__name__)


class Attachments:
    """The balancer's commands decide, except for an engine that no shard with a lease has."""

    def __init__(
        self, host: str, cell: int, create_group: Callable[[ShardAddress], EngineGroup]
    ) -> None:
        self.engines: dict[int, HostedEngine] = {}
        """By index, without the servers that are down."""
        self.groups: dict[ShardAddress, EngineGroup] = {}
        """A group is kept when it is no longer used, because it knows its last generation."""
        self._cell = cell
        self._create_group = create_group
        self._assigned_groups: dict[int, list[EngineGroup]] = {}
        """The `HostedEngine.assigned_groups` by index, which outlast a server's restart."""
        self._has_joined = False
        """Whether a slot map has had the host's cell. Until then, a resize can still add it."""
        self._search_tick = SEARCH_TICKS * xxh3_64_intdigest(host.encode())
        self._searched_cell: int | None = None
        self._available_tick_count = self._stranded_tick_count = 0

    def get_group(self, shard: ShardAddress) -> EngineGroup:
        if shard not in self.groups:
            self.groups[shard] = self._create_group(shard)
        return self.groups[shard]

    def get_used_groups(self, slot_map: SlotMap) -> dict[ShardAddress, EngineGroup]:
        """Return those of the host's own cell, and those of other cells that it needs now."""
        cells = [cell for cell in (self._cell, self._searched_cell) if cell is not None]
        for cell in cells:
            for shard in range(slot_map.get_shard_count(cell)):
                self.get_group((cell, shard))
        return {
            shard: group
            for shard, group in self.groups.items()
            if group.engines
            or group.dispatches
            or (shard[0] in cells and slot_map.has_shard(shard))
        }

    def add_engine(self, engine: ShareableEngine, first_shard: int) -> None:
        index, first_groups = engine.spec.engine, [self.get_group((self._cell, first_shard))]
        groups = self._assigned_groups.setdefault(index, first_groups)
        self.engines[index] = HostedEngine(engine, groups)

    def handle_command(
        self, group: EngineGroup, command: AttachmentCommand, slot_map: SlotMap, now: float
    ) -> None:
        if (hosted := self.engines.get(command.engine)) is None:
            return
        name = hosted.engine.spec.name
        if not isinstance(command, AttachEngine):
            logger.info("detaching %s from shard %d of cell %d", name, group.shard, group.cell)
            hosted.unassign_group(group)
        elif slot_map.has_shard(command.target):
            cell, shard = command.target
            logger.info("attaching %s to shard %d of cell %d", name, shard, cell)
            hosted.assign_group(self.get_group(command.target), command.is_primary)
        hosted.update_attachments(now)

    def tick(self, slot_map: SlotMap, is_map_current: bool, now: float) -> None:
        """Call this once per heartbeat interval."""
        self._has_joined |= self._cell in slot_map.cells
        if is_map_current:
            self._leave_removed_shards(slot_map, now)
        stranded = [hosted for hosted in self.engines.values() if hosted.is_stranded()]
        available = [g for g in self.get_used_groups(slot_map).values() if g.is_available]
        available = [group for group in available if group.cell == self._cell] or available
        self._available_tick_count = self._available_tick_count + 1 if available else 0
        self._stranded_tick_count = self._stranded_tick_count + 1 if stranded and available else 0
        if not stranded:
            self._searched_cell = None
        elif not available:
            self._search_other_cells(slot_map)
        elif self._available_tick_count > RETURN_TICKS:
            if available[0].cell == self._cell and self._stranded_tick_count <= TAKEOVER_TICKS:
                stranded = [hosted for hosted in stranded if not hosted.assigned_groups]
            for hosted in stranded:
                group = available[hosted.engine.spec.engine % len(available)]
                logger.info(
                    "attaching %s to shard %d of cell %d, because its own shards do not answer",
                    *(hosted.engine.spec.name, group.shard, group.cell),
                )
                hosted.assign_group(group, is_primary=False)
        for hosted in self.engines.values():
            hosted.update_attachments(now)

    def _leave_removed_shards(self, slot_map: SlotMap, now: float) -> None:
        def is_removed(group: EngineGroup) -> bool:
            is_expected = group.cell == self._cell and not self._has_joined
            return not (is_expected or slot_map.has_shard((group.cell, group.shard)))

        removed_groups = list(filter(is_removed, self.groups.values()))
        for group in removed_groups:
            group.release_engines(now)
        for groups in self._assigned_groups.values() if removed_groups else ():
            groups[:] = filterfalse(is_removed, groups)

    def _search_other_cells(self, slot_map: SlotMap) -> None:
        """Each host starts at another cell, so that the engines of a failed cell are spread."""
        cells = [cell for cell in slot_map.cells if cell != self._cell]
        self._searched_cell = (
            cells[self._search_tick // SEARCH_TICKS % len(cells)] if cells else None
        )
        self._search_tick += 1
