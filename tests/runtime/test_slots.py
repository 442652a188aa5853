from hypothesis import given, settings
from hypothesis import strategies as st

from plas.protocol.routing import locate_program
from plas.protocol.slots import (
    CellEntry,
    build_initial_map,
    interpolate_assignment,
    plan_assignment,
)

addresses = st.tuples(st.integers(0, 11), st.integers(0, 3))


@settings(derandomize=True, deadline=None)
@given(st.integers(1, 40), st.integers(1, 9), st.text(), st.text())
def test_the_first_map_agrees_with_the_released_hash(cell_count, shard_count, tenant, program_id):
    slot_map = build_initial_map([CellEntry(shard_count)] * cell_count)
    expected = locate_program(tenant, program_id, cell_count, shard_count)
    assert slot_map.locate_program(tenant, program_id) == expected


@settings(derandomize=True, deadline=None)
@given(
    st.lists(st.dictionaries(addresses, st.integers(1, 50), min_size=1), max_size=4),
    st.floats(0, 1),
)
def test_slots_follow_weights_and_move_only_from_a_surplus_to_a_deficit(all_weights, progress):
    source = build_initial_map([CellEntry(2)] * 10).assignment
    slot_count = source.boundaries[-1]
    for weights in all_weights:
        target = plan_assignment(source, weights)
        before, after = source.count_slots(), target.count_slots()
        assert after.keys() == weights.keys() and after.total() == slot_count
        for shard, weight in weights.items():
            assert abs(after[shard] - slot_count * weight / sum(weights.values())) <= 1
        assert interpolate_assignment(source, target, 1.0) == target
        earlier, later = (
            interpolate_assignment(source, target, p) for p in (progress / 2, progress)
        )
        for slot in range(0, slot_count, 997):
            first, second, third, last = (
                a.get_shard(slot) for a in (source, earlier, later, target)
            )
            assert (second, third) in ((first, first), (first, last), (last, last))
            assert first == last or (before[first] > after[first] and before[last] < after[last])
        source = target
