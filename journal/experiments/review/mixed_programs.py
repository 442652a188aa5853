"""Program builders for `mixed_loads`. Each returns a shared prefix and a list of calls."""

from plas.bench.workload import PrefixPart, WorkloadCall


def build_chat(rng):
    """One call; the program then stays live and idle."""
    return (), [
        WorkloadCall("c0", (), None, 0.0, 2000, 200),
        WorkloadCall("c1", ("c0",), "c0", 9000, 1, 1),
    ]


def build_agent(
    rng,
    step_range=(3, 15),
    pause_s=3.0,
    width=0,
    tokens=20_000,
    round_count=1,
    step_tokens=800,
    is_regular=False,
):
    """A tool loop, then fan-outs to subagents, each with a join."""
    calls = [WorkloadCall("c0", (), None, 0.0, 1500, 150)]
    for index in range(1, rng.randint(*step_range)):
        parent = calls[-1].call_id
        delay_s = pause_s * (rng.uniform(0.8, 1.2) if is_regular else rng.expovariate(1))
        token_counts = int(step_tokens * rng.expovariate(1)) + 20, rng.randint(30, 200)
        calls.append(WorkloadCall(f"c{index}", (parent,), parent, delay_s, *token_counts))
    for round_index in range(round_count if width else 0):
        parent = calls[-1].call_id
        branch_ids = tuple(f"b{round_index}-{index}" for index in range(width))
        calls += [
            WorkloadCall(
                call_id,
                (parent,),
                parent,
                0.0,
                int(tokens * rng.uniform(0.7, 1.3)),
                rng.randint(100, 300),
            )
            for call_id in branch_ids
        ]
        calls.append(WorkloadCall(f"j{round_index}", branch_ids, parent, 0.0, 200 * width, 200))
    return (PrefixPart("system", 4000),), calls


def build_best_of(rng, width=8, prefix_tokens=60_000):
    """Parallel first calls on one of two repositories' shared context."""
    prefix = (PrefixPart(f"repository-{rng.randrange(2)}", prefix_tokens),)
    return prefix, [WorkloadCall(f"c{index}", (), None, 0.0, 300, 300) for index in range(width)]
