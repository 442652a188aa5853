"""Where a host attaches the engines whose shards have given no lease."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from plas.engine.host.attachments import TAKEOVER_TICKS, Attachments
from plas.protocol.slots import CellEntry, build_initial_map

SLOT_MAP = build_initial_map([CellEntry(2)])


@pytest.mark.parametrize(("delay_ticks", "expected_count"), [(2, 0), (TAKEOVER_TICKS + 1, 1)])
def test_first_shard_after_an_outage_gets_only_the_engines_of_much_later_ones(
    delay_ticks, expected_count
):
    def create_group(shard):
        return SimpleNamespace(
            cell=0, shard=shard[1], engines={}, dispatches={}, is_available=False
        )

    attachments = Attachments("host", 0, create_group)
    first, second = (attachments.get_group((0, shard)) for shard in range(2))
    attachments.engines[0] = hosted = Mock(is_stranded=lambda: not second.is_available)
    hosted.engine.spec.engine = 0
    for tick in range(100):
        first.is_available, second.is_available = tick >= 50, tick >= 50 + delay_ticks
        attachments.tick(SLOT_MAP, True, tick / 4)
    assert hosted.assign_group.call_count == expected_count


@pytest.mark.parametrize(("has_shard", "expected_tick"), [(True, TAKEOVER_TICKS), (False, 0)])
def test_engine_waits_for_the_takeover_of_its_shard_unless_that_was_removed(
    has_shard, expected_tick
):
    def create_group(shard):
        return SimpleNamespace(cell=0, shard=shard[1], engines={}, dispatches={}, is_available=True)

    attachments = Attachments("host", 0, create_group)
    hosted = Mock(assigned_groups=[attachments.get_group((0, 0))] * has_shard)
    attachments.engines[0], hosted.engine.spec.engine, tick = hosted, 0, -50
    while not hosted.assign_group.called:
        hosted.is_stranded.return_value = tick >= 0
        attachments.tick(SLOT_MAP, True, 0.0)
        tick += 1
    assert tick - 1 == expected_tick


def test_engine_joins_another_cell_only_after_its_own_shard_could_follow():
    def create_group(shard):
        return SimpleNamespace(
            cell=shard[0], shard=shard[1], engines={0: None}, dispatches={}, is_available=False
        )

    attachments = Attachments("host", 0, create_group)
    hosted = Mock(assigned_groups=[attachments.get_group((0, 0))])
    attachments.engines[0], hosted.engine.spec.engine = hosted, 0
    attachments.get_group((1, 0)).is_available = True
    counts = []
    for _ in range(6):
        attachments.tick(SLOT_MAP, False, 0.0)
        counts.append(hosted.assign_group.call_count)
    assert counts == [0, 0, 0, 0, 0, 1]
