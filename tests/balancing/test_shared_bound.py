"""The limit on active programs and the progress bound of an engine that several shards share."""

import random

import pytest

from plas.bench.simulator import adversary
from plas.bench.simulator.adversary import ADMISSION_S, Group
from plas.bench.simulator.settings import SimulationSettings
from plas.bench.simulator.shard import ShardSimulation
from plas.bench.workload import write_workload
from plas.engine.host.hosted_engine import HostedEngine
from plas.engine.simulated.engine import SimulatedEngine
from plas.policy.promotion import OUTPUT_ALLOWANCE
from plas.policy.slots import count_slots
from plas.protocol.cost_model import ENGINE_PRESETS
from plas.protocol.engines import EngineSpec
from plas.protocol.routing import locate_program
from plas.protocol.settings import HEARTBEAT_INTERVAL_S, Limits, PolicySettings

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


class SharedSimulation:
    """Advances the simulations of several shards in turns, with one engine for all of them."""

    def __init__(self, path):
        settings = SimulationSettings(
            engine_count=0, shard_count=SHARD_COUNT, policy=POLICY, limits=LIMITS
        )
        self.members = [ShardSimulation(path, settings, index) for index in range(SHARD_COUNT)]
        self.policies = [member.shard.pools.first.policy for member in self.members]
        spec = EngineSpec(0, "shared", ENGINE_PRESETS["small-cache"])
        engine = SimulatedEngine(spec, POLICY, random.Random(0))
        engine.scheduler.on_wait_end = self._end_wait
        self._hosted = HostedEngine(engine, [member.group for member in self.members])
        for index, member in enumerate(self.members):
            member.shard.hosts.reserve_attempt_ids({(1 << 40) + (index << 30)})
            member.group.handle_owner_change(True, 0.0)

    def advance(self, now):
        self._hosted.update_attachments(now - HEARTBEAT_INTERVAL_S)
        for member in self.members:
            member._run_until(now)
        for member in self.members:
            member.group.tick(now)
            member.shard.tick(now)
            member._exchange_messages()

    def _end_wait(self, sequence, now):
        member = self.members[locate_program(*sequence.owner, 1, SHARD_COUNT)[1]]
        member._clients.program_waits.end_wait(sequence, now)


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
    simulation, slot_counts, bounds_s = SharedSimulation(path), [], [0.0] * len(groups)
    for step in range(1, int((ADMISSION_S + DURATION_S) / HEARTBEAT_INTERVAL_S)):
        simulation.advance(step * HEARTBEAT_INTERVAL_S)
        slot_counts.append(sum(policy._slots.used_count for policy in simulation.policies))
        if step == 8:  # The bound that the idle fleet has published holds for the whole run.
            policy = simulation.policies[-1]
            bounds_s = [
                policy.get_worst_case_bound_s(g.prompt_tokens + g.output_tokens) for g in groups
            ]
    limit, last_call_count = LIMITS.active_programs_per_engine, count_slots(LIMITS.context_tokens)
    assert 0.8 * limit < max(slot_counts)
    assert max(slot_counts) <= (1 + OUTPUT_ALLOWANCE) * limit + SHARD_COUNT * last_call_count
    waits_s = [0.0] * len(groups)
    for member in simulation.members:
        member._end_run()
        for outcome in member.outcomes:
            index = adversary._get_group_index(outcome.program_id)
            waits_s[index] = max(waits_s[index], outcome.max_program_wait_s or 0.0)
    assert max(waits_s) > POLICY.promotion_threshold_s
    assert all(wait_s <= bound_s for wait_s, bound_s in zip(waits_s, bounds_s, strict=True))
