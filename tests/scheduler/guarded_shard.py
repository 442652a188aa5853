"""Gives the harness a shard that has a slot map."""

from functools import partial
from unittest.mock import Mock

from plas.deploy.policies import create_policy
from plas.protocol.slots import CellEntry, SlotMapCache, build_initial_map
from plas.scheduler.core.slot_guard import SlotGuard
from plas.scheduler.log.transferred_keys import TransferredKeys
from plas.scheduler.shard import Shard
from tests.scheduler import shard_harness


def fail_over_with_map(harness, slot_map):
    acquisition = harness.database.acquire_shard(0, harness.shard.epoch, 9)
    harness.shard = Shard(
        *(0, harness.settings, harness.limits, 1.0, harness.now, acquisition),
        create_policy=create_policy,
        guard=SlotGuard((0, 0), SlotMapCache(slot_map)),
    )


def patch_slot_guard(monkeypatch):
    """Give the shards of later harnesses a guard that redirects no request."""
    slot_maps = SlotMapCache(build_initial_map([CellEntry(1)]))
    guard = Mock(address=(0, 0), slot_maps=slot_maps, **{"find_redirect.return_value": None})
    guard.get_new_call_version.return_value = guard.get_min_call_version.return_value = 0
    guard.transferred_keys = TransferredKeys(slot_maps)
    monkeypatch.setattr(shard_harness, "Shard", partial(shard_harness.Shard, guard=guard))
