"""Overloads by several tenants, whose programs all have the same size."""

import random
from collections import Counter

from plas.bench.metadata import ScoringWindow
from plas.bench.simulator.settings import SimulationSettings
from plas.bench.simulator.shard import ShardSimulation
from plas.bench.workload import WorkloadCall, WorkloadProgram, write_workload
from plas.protocol.settings import TenantSettings

WARM_UP_S = 900
DURATION_S = 3600


def build_calls(prompt_tokens, output_tokens, call_count=1):
    calls = [WorkloadCall("c0", (), None, 0.0, prompt_tokens, output_tokens)]
    for index in range(1, call_count):
        parent = calls[-1].call_id
        calls.append(WorkloadCall(f"c{index}", (parent,), parent, 0.0, 500, output_tokens))
    return calls


def simulate_tenants(path, calls, rates, weights):
    """Return each tenant's counts of admitted and of rejected programs after `WARM_UP_S`.

    `rates` has each tenant's programs per second. There is one engine, and clients do not retry.
    """
    rng = random.Random(1)
    programs = [
        WorkloadProgram(f"{tenant}-{index}", tenant, rng.uniform(0, DURATION_S), (), calls)
        for tenant, rate in rates.items()
        for index in range(round(rate * DURATION_S))
    ]
    write_workload(path, sorted(programs, key=lambda program: program.arrival_s))
    settings = SimulationSettings(
        engine_count=1, scoring=ScoringWindow(stop_s=DURATION_S), drops_refused=True
    )
    simulation = ShardSimulation(path, settings, 0)
    simulation.shard.pools.first.policy.set_tenants(
        {tenant: TenantSettings(weight=weight) for tenant, weight in weights.items()}
    )
    admitted, rejected = Counter(), Counter()
    for outcome in simulation.run().outcomes:
        if outcome.arrival_s > WARM_UP_S:
            (rejected if outcome.refusal_count else admitted)[outcome.tenant] += 1
    return admitted, rejected
