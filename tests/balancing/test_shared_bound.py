"""The limit on active programs and the progress bound of an engine that several shards share."""

import pytest

from plas.bench.simulator import adversary
from plas.bench.simulator.adversary import ADMISSION_S, Group
from plas.bench.simulator.settings import SimulationSettings
from plas.bench.workload import write_workload
from plas.policy.promotion import OUTPUT_ALLOWANCE
from plas.policy.slots import count_slots
from plas.protocol.routing import locate_program
from plas.protocol.settings import Limits, PolicySettings
from tests.balancing.shared_simulation import SharedSimulation

SHARD_COUNT = 4
DURATION_S = 1200.0
LIMITS = Limits(active_programs_per_engine=160)
POLICY = PolicySettings(promotion_threshold_s=120.0)
VICTIMS = Group(12, 2000, return_at_s=5.0)
CASES = {
    "cold prompts": (VICTIMS, Group(400, 36_000, 300, round_count=5)),
    "largest prompts": (VICTIMS, Group(100, 250_000, round_count=3), Group(12, 60_000)),
    "fan-outs": (VICTIMS, Group(300, 16_000, 2000, fan_out=8)),
    "long outputs": (Group(12, 60_000), Group(300, 36_000, 2000)),
}


@pytest.mark.parametrize("is_skewed", [False, True])
@pytest.mark.parametrize("case", CASES)
def test_shards_keep_one_limit_and_the_published_bound(tmp_path, case, is_skewed):
    """If `is_skewed`, only the first group has programs outside of shard 0."""
    groups, programs = CASES[case], []
    for index, group in enumerate(groups):
        has_one_shard = is_skewed and index > 0
        for program in adversary._generate_programs(group, str(index), 1 + 3 * has_one_shard):
            shard = locate_program(program.tenant, program.program_id, 1, SHARD_COUNT)[1]
            programs += [program] if shard == 0 or not has_one_shard else []
    write_workload(path := tmp_path / "workload.jsonl", sorted(programs, key=lambda p: p.arrival_s))
    settings = SimulationSettings(
        engine_count=1, shard_count=SHARD_COUNT, policy=POLICY, limits=LIMITS
    )
    simulation, slot_counts = SharedSimulation(path, settings, [1]), []
    while simulation.now < 2:
        simulation.run_heartbeat()
    policies = [member.shard.pools.first.policy for member in simulation.members]
    # The bound that the idle fleet publishes must hold for the whole run.
    bounds_s = [
        policies[-1].get_worst_case_bound_s(g.prompt_tokens + g.output_tokens) for g in groups
    ]
    while simulation.now < ADMISSION_S + DURATION_S:
        simulation.run_heartbeat()
        slot_counts.append(sum(policy._slots.used_count for policy in policies))
    limit, last_call_count = LIMITS.active_programs_per_engine, count_slots(LIMITS.context_tokens)
    assert 0.8 * limit < max(slot_counts)
    assert max(slot_counts) <= (1 + OUTPUT_ALLOWANCE) * limit + SHARD_COUNT * last_call_count
    waits_s = [0.0] * len(groups)
    for outcome in simulation.end_run():
        index = adversary._get_group_index(outcome.program_id)
        waits_s[index] = max(waits_s[index], outcome.max_program_wait_s or 0.0)
    assert max(waits_s) > POLICY.promotion_threshold_s
    assert all(wait_s <= bound_s for wait_s, bound_s in zip(waits_s, bounds_s, strict=True))
