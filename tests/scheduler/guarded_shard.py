"""Gives the harness a shard that has a slot map."""

from plas.deploy.policies import create_policy
from plas.protocol.slots import SlotMapCache
from plas.scheduler.core.shard import Shard
from plas.scheduler.resize.slot_guard import SlotGuard


def fail_over_with_map(harness, slot_map):
    acquisition = harness.database.acquire_shard(0, harness.shard.epoch, 9)
    harness.shard = Shard(
        *(0, harness.settings, harness.limits, 1.0, harness.now, acquisition),
        create_policy=create_policy,
        guard=SlotGuard((0, 0), SlotMapCache(slot_map)),
    )
