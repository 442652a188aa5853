"""What a scheduler trusts of the addresses and the slot map in its store."""

import random

from msgspec.structs import replace

from plas.protocol.slots import CellEntry, add_model_slots, build_initial_map
from plas.scheduler.server.leases import LeaseTable
from plas.scheduler.server.slot_maps import has_missed_resize, replace_addresses
from plas.store.interface import Membership, SchedulerRow
from tests.store.test_backup_plan import generate_maps


def test_cell_outside_the_configuration_keeps_its_addresses_only_in_the_original_fleet():
    cells = [CellEntry(2, [f"original{cell}:1"], [f"http://original{cell}"]) for cell in range(2)]
    stored = build_initial_map(cells)
    copy = replace_addresses(stored, {0: CellEntry(1, ["copy:1"])}, 0)
    assert copy.cells == {0: CellEntry(2, ["copy:1"]), 1: CellEntry(2)}
    assert replace_addresses(stored, {0: cells[0]}, 0) == stored


def test_only_schedulers_that_renew_their_lease_are_announced():
    leases = LeaseTable()
    for heartbeat_count, expected in ((7, []), (8, ["live:1"]), (8, ["live:1"])):
        rows = [
            SchedulerRow("live", 1, "live:1", False, heartbeat_count),
            SchedulerRow("copied", 2, "original:1", False, 7),
        ]
        leases.observe(Membership(rows, []), 0.25)
        assert leases.list_addresses() == expected


def test_store_has_missed_a_resize_only_if_it_lacks_a_map_that_every_shard_has_stored():
    for seed in range(50):
        maps = generate_maps(random.Random(seed))
        for start in (0, 4, 8):
            before, planned, moving, after, _ = maps[start : start + 5]
            planning = replace(planned, resize=replace(planned.resize, target=None))
            planned, moving = (
                replace(item, resize=replace(item.resize, is_stored_by_all_shards=True))
                for item in (planned, moving)
            )
            counts = before.assignment.count_slots(), after.assignment.count_slots()
            for cell in range(4):
                has_gained = any(shard[0] == cell for shard in counts[1] - counts[0])
                has_changed = has_gained or any(shard[0] == cell for shard in counts[0] - counts[1])
                for stored, offered in ((before, planning), (planning, moving), (moving, after)):
                    assert not has_missed_resize(stored, offered, cell)
                for stored, offered in ((before, planned), (before, moving), (planned, after)):
                    assert has_missed_resize(stored, offered, cell) == has_changed
                assert has_missed_resize(before, after, cell) == has_changed
                assert has_missed_resize(before, after, cell, allows_lost_slots=True) == has_gained
                assert has_missed_resize(before, moving, cell, True) == has_changed


def test_intact_store_can_lack_an_open_resize_of_an_earlier_release():
    for seed in range(50):
        first, _, _, _, before, planned, moving, after, *_ = generate_maps(random.Random(seed))
        for cell in range(4):
            has_changed = has_missed_resize(before, after, cell)
            for offered in (planned, moving):
                assert not has_missed_resize(before, offered, cell)
                assert has_missed_resize(before, offered, cell, True) == has_changed
                assert has_missed_resize(first, offered, cell) == has_missed_resize(
                    first, before, cell
                )


def test_slots_of_an_added_model_count_only_once_they_have_been_resized():
    before, after = (build_initial_map([CellEntry(1)]) for _ in range(2))
    after.version = 1
    after.assignment = add_model_slots(before.assignment, 1 << 16, {1: CellEntry(1)})
    assert not any(has_missed_resize(before, after, cell) for cell in range(2))
    after.resized_slot_count = 2 << 16
    assert [has_missed_resize(before, after, cell) for cell in range(2)] == [False, True]
