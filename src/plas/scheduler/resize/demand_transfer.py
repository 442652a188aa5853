"""Moves demand between shards together with their slots. See journal/monitoring.md."""

from plas.scheduler.core.slot_guard import SlotGuard
from plas.scheduler.pools.pool import ModelPool
from plas.scheduler.pools.registry import ModelPools


class DemandTransfer:
    def __init__(self, guard: SlotGuard, pools: ModelPools) -> None:
        self._guard = guard
        self._pools = pools
        self._map_version = guard.slot_maps.current.version
        self._share = self._compute_share()
        self._known_pools: set[ModelPool] = set()
        self.apply_slot_map()

    def apply_slot_map(self) -> None:
        """Give each policy the demand of the slots that the shard has gained or lost."""
        for pool in self._pools:
            if pool not in self._known_pools and not self._share:
                pool.policy.add_demand(0.0)
            self._known_pools.add(pool)
        slot_map = self._guard.slot_maps.current
        if slot_map.version == self._map_version:
            return
        self._map_version = slot_map.version
        previous_share, self._share = self._share, self._compute_share()
        if slot_map.resize is not None and self._share != previous_share:
            for index, engine_count in slot_map.resize.desired_engine_counts.items():
                if served := self._pools.get_served(slot_map.model_table.models[index].name):
                    served.policy.add_demand((self._share - previous_share) * engine_count)

    def _compute_share(self) -> float:
        slot_map = self._guard.slot_maps.current
        return slot_map.assignment.count_slots()[self._guard.address] / slot_map.count_slots()
