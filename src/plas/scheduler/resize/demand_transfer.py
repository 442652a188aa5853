"""Moves demand between shards together with their slots. See journal/monitoring.md."""

from plas.policy.interface import Policy
from plas.scheduler.resize.slot_guard import SlotGuard


class DemandTransfer:
    def __init__(self, guard: SlotGuard, policy: Policy) -> None:
        self._guard = guard
        self._policy = policy
        self._map_version = guard.slot_maps.current.version
        self._share = self._compute_share()
        if not self._share:
            policy.add_demand(0.0)

    def apply_slot_map(self) -> None:
        """Give the policy the demand of the slots that the shard has gained or lost."""
        slot_map = self._guard.slot_maps.current
        if slot_map.version == self._map_version:
            return
        self._map_version = slot_map.version
        previous_share, self._share = self._share, self._compute_share()
        if slot_map.resize is not None and self._share != previous_share:
            model_index = slot_map.model_table.get_model_index(self._guard.address[0])
            engine_count = slot_map.resize.desired_engine_counts.get(model_index, 0.0)
            self._policy.add_demand((self._share - previous_share) * engine_count)

    def _compute_share(self) -> float:
        slot_map = self._guard.slot_maps.current
        return slot_map.assignment.count_slots()[self._guard.address] / slot_map.count_model_slots()
