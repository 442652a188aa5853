"""What the balancer orders, and when it stops."""

import random

import pytest
from msgspec.structs import replace

from plas.protocol.balancing import ModelSummary
from plas.protocol.slots import Resize, plan_assignment
from plas.scheduler.balancing.balancer import MIN_LOAN_S, MOVE_DELAY_S, ORDER_TIMEOUT_S
from tests.balancing.fleet_model import MODEL, FleetModel

SETTLE_S = MOVE_DELAY_S + MIN_LOAN_S + 5


def build_fleet(*engine_counts, **fields):
    fleet = FleetModel(len(engine_counts))
    for shard, count in zip(fleet.shards, engine_counts, strict=True):
        fleet.add_engines(shard, count, **fields)
    return fleet


def test_one_engine_serves_every_shard_for_ever():
    fleet = build_fleet(0, 0, 1, 0)
    fleet.run_for(1)
    assert fleet.count_loans() == 3
    lengths = {"chat": 1000, "tools": 1000}
    assert fleet.reply.models == {MODEL: ModelSummary(1, 1000, capabilities=lengths)}
    assert not fleet.run_for(2 * SETTLE_S)
    assert fleet.count_primaries() == [0, 0, 1, 0]


def test_few_engines_are_shared_evenly():
    fleet = FleetModel(10, 8)
    fleet.add_engines((0, 0), 1)
    fleet.add_engines((5, 3), 1)
    fleet.run_for(1)
    assert [len(engine.shards) for engine in fleet.engines.values()] == [40, 40]


def test_every_shard_gets_the_longest_context():
    fleet = build_fleet(2, 2, 1)
    fleet.add_engines((2, 0), 1, context_tokens=8000)
    fleet.run_for(SETTLE_S)
    assert fleet.count_loans() == 2
    assert fleet.engines["engine-5"].shards == [(2, 0), (0, 0), (1, 0)]


def test_server_without_a_stated_context_does_not_replace_the_longest_stated_one():
    fleet = build_fleet(1, 0)
    fleet.add_engines((1, 0), 1, context_tokens=8000, is_context_assumed=True)
    fleet.run_for(2)
    assert fleet.count_loans() == 2
    assert not fleet.run_for(SETTLE_S)


def test_every_shard_keeps_an_engine_with_each_capability():
    fleet = build_fleet(1, 0)
    fleet.add_engines((1, 0), 1, missing_capabilities=("tools",))
    fleet.run_for(2)
    assert fleet.engines["engine-0"].shards == [(0, 0), (1, 0)]
    assert not fleet.run_for(SETTLE_S)


def test_shard_has_the_engines_of_a_variant_for_as_long_as_it_needs_them():
    fleet = build_fleet(3, 0)
    fleet.add_engines((1, 0), 3, variants=("sql",))
    fleet.variant_needs[0, 0] = {"sql": 2, "unloaded": 1}
    fleet.run_for(2)
    assert fleet.reply.models[MODEL].variants == {"sql": 1000}
    assert fleet.count_loans() == 2
    assert not fleet.run_for(SETTLE_S)
    fleet.variant_needs.clear()
    fleet.run_for(2)
    assert fleet.count_loans() == 0


def test_cell_without_engines_borrows_at_once_and_then_gets_its_quota():
    fleet = build_fleet(8, 8, 8, 0)
    fleet.run_for(1)
    assert len(fleet.list_engines((3, 0))) == 1
    fleet.run_for(MOVE_DELAY_S - 2)
    assert fleet.count_primaries() == [8, 8, 8, 0]
    fleet.run_for(SETTLE_S)
    assert (fleet.count_primaries(), fleet.count_loans()) == ([6] * 4, 0)
    assert sum(order.is_primary for order in fleet.orders) == 6


def test_engines_return_to_their_cell_when_the_lost_ones_are_back():
    fleet = build_fleet(8, 8, 8, 0)
    fleet.run_for(SETTLE_S)
    fleet.add_engines((3, 0), 8)
    fleet.run_for(SETTLE_S)
    assert all(engine.shards == [(engine.cell, 0)] for engine in fleet.engines.values())


def test_quotas_count_speed_and_not_engines():
    fleet = build_fleet(4, 0)
    fleet.add_engines((1, 0), 4, speed=0.25)
    fleet.run_for(SETTLE_S)
    speeds = [sum(engine.speed for engine in fleet.list_engines(shard)) for shard in fleet.shards]
    assert speeds == [3, 2]


def test_backlog_borrows_spare_engines_and_returns_them():
    fleet = build_fleet(4, 4, 4)
    fleet.demands = {(0, 0): {0: 40.0}, (1, 0): {0: 0.4}, (2, 0): {0: 5.0}}
    fleet.run_for(1)
    lender_cells = {engine.cell for engine in fleet.list_engines((0, 0))}
    assert (lender_cells, len(fleet.list_engines((0, 0)))) == ({0, 1}, 8)
    fleet.run_for(2 * SETTLE_S)
    assert len(fleet.list_engines((0, 0))) == 8
    fleet.demands = {}
    fleet.run_for(1)
    assert (fleet.count_primaries(), fleet.count_loans()) == ([4, 4, 4], 0)


def test_batch_backlog_borrows_only_idle_engines_and_returns_them():
    fleet = build_fleet(4, 4, 4)
    fleet.batch_demands = {(0, 0): 20.0, (1, 0): 6.0}
    fleet.run_for(2 * SETTLE_S)
    assert {engine.cell for engine in fleet.list_engines((0, 0))} == {0, 2}
    assert not fleet.run_for(SETTLE_S)
    fleet.batch_demands = {}
    fleet.run_for(1)
    assert fleet.count_loans() == 0


def test_interactive_backlog_borrows_engines_that_batch_calls_fill():
    fleet = build_fleet(4, 4)
    fleet.demands, fleet.batch_demands = {(0, 0): {0: 10.0}}, {(1, 0): 40.0}
    fleet.run_for(1)
    assert len(fleet.list_engines((0, 0))) > 4
    assert not fleet.run_for(2 * SETTLE_S)


def test_backlog_of_long_prompts_borrows_only_engines_that_hold_them():
    fleet = build_fleet(20, 20)
    for shard in fleet.shards:
        fleet.add_engines(shard, 2, context_tokens=8000)
    fleet.demands = {(0, 0): {0: 10.0, 8000: 10.0}}
    fleet.run_for(1)
    borrowed = [engine for engine in fleet.list_engines((0, 0)) if engine.cell == 1]
    assert [engine.context_tokens for engine in borrowed] == [8000, 8000]


def test_shard_whose_shared_engine_has_spare_capacity_borrows_no_other():
    fleet = FleetModel(20)
    fleet.add_engines((0, 0), 1)
    fleet.add_engines((1, 0), 1)
    fleet.run_for(1)
    fleet.demands = {(5, 0): {0: 0.5}}
    assert not fleet.run_for(SETTLE_S)


@pytest.mark.parametrize("load", [0.3, 0.9, 1.5, 5.0])
def test_noise_in_a_steady_fleet_causes_no_order(load):
    rng, fleet = random.Random(0), build_fleet(50, 50, 51, 50, is_server=True)
    for _ in range(120):
        fleet.demands = {shard: {0: 50 * load * rng.uniform(0.75, 1.25)} for shard in fleet.shards}
        for engine in fleet.engines.values():
            engine.speed = rng.choice([None, rng.uniform(0.8, 1.2)])
        assert not fleet.run_for(1)


def test_host_that_cannot_reach_a_cell_is_replaced_by_another():
    fleet = build_fleet(0, 30, 1)
    fleet.unreachable_cells = {(1, 0)}
    fleet.run_for(ORDER_TIMEOUT_S + 1)
    assert [engine.cell for engine in fleet.list_engines((0, 0))] == [2]


def test_resize_moves_engines_at_once_but_only_within_cells():
    fleet = FleetModel(2, 2)
    fleet.add_engines((0, 0), 8)
    fleet.add_engines((1, 0), 2)
    source = fleet.slot_map.assignment
    fleet.slot_map = replace(fleet.slot_map, resize=Resize(1, source, fleet.slot_map.cells))
    fleet.run_for(SETTLE_S)
    assert fleet.count_primaries() == [8, 0, 2, 0]
    target = plan_assignment(source, dict(zip(fleet.shards, [3, 1, 1, 1], strict=True)))
    fleet.slot_map.resize = replace(fleet.slot_map.resize, target=target)
    fleet.run_for(1)
    assert fleet.count_primaries() == [6, 2, 1, 1]


def test_resize_returns_the_engines_of_an_added_cell_but_takes_none_of_a_removed_one():
    fleet = build_fleet(4, 4, 4)
    for engine in fleet.list_engines((2, 0)):
        engine.shards = [(0, 0)]
    source, cells = fleet.slot_map.assignment, {c: fleet.slot_map.cells[c] for c in (0, 2)}
    target = plan_assignment(source, {(0, 0): 1, (2, 0): 1})
    fleet.slot_map = replace(fleet.slot_map, resize=Resize(1, source, cells, target))
    fleet.run_for(SETTLE_S)
    assert all(engine.shards == [(engine.cell, 0)] for engine in fleet.engines.values())


@pytest.mark.parametrize("seed", range(20))
def test_any_fleet_settles_with_every_shard_served_and_no_idle_engine_beside_a_backlog(seed):
    rng = random.Random(seed)
    fleet = FleetModel(rng.randint(1, 5), rng.randint(1, 3))
    for _ in range(rng.randint(1, 6)):
        fields = {
            "speed": rng.choice([0.5, 1, 3]),
            "context_tokens": rng.choice([1000, 1000, 9000]),
        }
        fleet.add_engines(rng.choice(fleet.shards), rng.choice([1, 1, 3, 12]), **fields)
    fleet.demands = {shard: {0: rng.choice([0, 0, 0.2, 3, 200])} for shard in fleet.shards}
    fleet.run_for(4 * SETTLE_S)
    assert not fleet.run_for(2 * SETTLE_S)
    longest_tokens = max(engine.context_tokens for engine in fleet.engines.values())
    for shard in fleet.shards:
        assert longest_tokens in {engine.context_tokens for engine in fleet.list_engines(shard)}
    if any(demands[0] == 200 for demands in fleet.demands.values()):
        for engine in fleet.engines.values():
            assert any(fleet.demands[shard][0] for shard in engine.shards)
