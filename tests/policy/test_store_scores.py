"""Long conversations on simulated stock servers, whose store works, is lost, or is too slow."""

import random
from collections import Counter

import msgspec
import pytest

from plas.bench.simulator.settings import SimulationSettings
from plas.bench.simulator.shard import ShardSimulation
from plas.bench.workload import WorkloadCall, WorkloadProgram, write_workload
from plas.engine.simulated.context_store import ContextStore
from plas.policy.deadlines import DeadlinePlacement
from plas.protocol.cost_model import HOST_TIER_PRESETS


def generate_conversations(rate, duration_s):
    """Yield programs of 60,000 tokens of history and 10 further calls."""
    rng = random.Random(1)
    for index in range(int(rate * duration_s)):
        calls = [WorkloadCall("c0", (), None, 0.0, 60_000, 100)]
        for number in range(1, 11):
            parent, delay_s = f"c{number - 1}", rng.uniform(2, 20)
            calls.append(WorkloadCall(f"c{number}", (parent,), parent, delay_s, 500, 200))
        yield WorkloadProgram(f"p{index}", f"t{index}", index / rate, (), calls)


def create_simulation(tmp_path, preset, rate=0.3, duration_s=600):
    write_workload(tmp_path / "w", generate_conversations(rate, duration_s))
    settings = SimulationSettings(
        engine_count=3, engine_preset=preset, has_stock_engines=True, cache_tokens=400_000
    )
    return ShardSimulation(tmp_path / "w", settings, 0)


def run_simulation(simulation, on_sample=lambda sample_count: None):
    """Return the outcomes, and for every 30 s whether placement relied on the store."""
    has_store = []

    def record_sample(_):
        has_store.append(simulation.shard.pools.first.policy._placement.can_move_contexts)
        on_sample(len(has_store))

    outcomes = simulation.run(record_sample).outcomes
    assert all(outcome.finish_s and not outcome.refusal_count for outcome in outcomes)
    return outcomes, has_store


def test_policy_finds_the_store_and_then_recomputes_nothing(tmp_path):
    outcomes, has_store = run_simulation(create_simulation(tmp_path, "shared-cache"))
    assert all(has_store[6:])
    assert all(item.prefill_tokens == item.minimum_prefill_tokens for item in outcomes)
    assert max((item.finish_s - item.arrival_s) / item.alone_s for item in outcomes) < 2


@pytest.mark.parametrize("preset", ["small-cache", "tiered-cache"])
def test_policy_relies_on_no_store_that_is_absent_or_local(tmp_path, preset):
    assert not any(run_simulation(create_simulation(tmp_path, preset, rate=0.15))[1])


def run_with_local_tiers(tmp_path):
    """Return the outcomes of the programs that arrive after the policy has found the tiers."""
    simulation = create_simulation(tmp_path, "tiered-cache", rate=0.4)
    outcomes = run_simulation(simulation)[0]
    assert simulation.shard.pools.first.policy._placement.has_store
    return [item for item in outcomes if item.arrival_s > 200]


def test_policy_finds_local_tiers_and_then_keeps_conversations_on_their_servers(
    tmp_path, monkeypatch
):
    """The rule for idle servers must move calls, so the next test covers it instead."""
    monkeypatch.setattr(DeadlinePlacement, "select_idle", lambda *arguments: None)
    late = run_with_local_tiers(tmp_path)
    assert all(item.prefill_tokens == item.minimum_prefill_tokens for item in late)


def test_only_a_call_that_has_waited_beside_an_idle_server_recomputes(tmp_path, monkeypatch):
    select_idle, moved_tokens = DeadlinePlacement.select_idle, Counter()

    def record_move(placement, call, cached, loads, now):
        load = select_idle(placement, call, cached, loads, now)
        last_engine = call.member.last_engine
        if load is not None and call.parent_tokens and load.spec.name != last_engine:
            assert not load.calls
            assert placement._pool.by_name[last_engine].calls
            assert now - call.wait_started_at >= load.predict_prefill_s(0, call.parent_tokens)
            moved_tokens[call.program.program_id] += call.parent_tokens
        return load

    monkeypatch.setattr(DeadlinePlacement, "select_idle", record_move)
    late = run_with_local_tiers(tmp_path)
    recomputed_tokens = {x.program_id: x.prefill_tokens - x.minimum_prefill_tokens for x in late}
    assert recomputed_tokens == {x.program_id: moved_tokens[x.program_id] for x in late}
    assert 0 < sum(map(bool, recomputed_tokens.values())) < len(late) / 20


def test_policy_stops_relying_on_a_store_that_is_slower_than_a_recompute(tmp_path, monkeypatch):
    tier = msgspec.structs.replace(HOST_TIER_PRESETS["shared-cache"], remote_bytes_per_s=2e9)
    monkeypatch.setitem(HOST_TIER_PRESETS, "shared-cache", tier)
    assert not any(run_simulation(create_simulation(tmp_path, "shared-cache", rate=0.15))[1][6:])


def test_policy_follows_a_store_that_is_lost_and_returns(tmp_path, monkeypatch):
    def switch_store(sample_count):
        if sample_count == 10:
            monkeypatch.setattr(ContextStore, "list_loads", lambda *arguments: [])
        elif sample_count == 20:
            monkeypatch.undo()

    simulation = create_simulation(tmp_path, "shared-cache", duration_s=1200)
    outcomes, has_store = run_simulation(simulation, switch_store)
    assert has_store[9]
    assert not any(has_store[14:20])
    assert all(has_store[30:40])
    assert max(outcome.max_wait_s for outcome in outcomes) < 550
