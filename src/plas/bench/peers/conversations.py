"""Conversations of a given mean prompt size, for comparing the CPU cost of routers."""

import random
from collections.abc import Iterator

from plas.bench.workload import PrefixPart, WorkloadCall, WorkloadProgram

# The medians of `swing`.
NEW_TOKENS = 700
OUTPUT_TOKENS = 200
DELAY_S = 0.6
TURN_TOKENS = NEW_TOKENS + OUTPUT_TOKENS
MAX_CALL_COUNT = 20
MIN_PROMPT_TOKENS = NEW_TOKENS + 1
TENANT_COUNT = 200


def generate_conversations(
    prompt_tokens: int, calls_per_s: float, duration_s: float, seed: int
) -> Iterator[WorkloadProgram]:
    """Yield chains whose prompts average `prompt_tokens`, with Poisson arrivals in model time.

    Each call adds a turn. What the calls cannot build up is a history of earlier turns that is
    unique to the program, so its first call is new text throughout.
    """
    rng = random.Random(seed)
    call_count = min(MAX_CALL_COUNT, 1 + 2 * (prompt_tokens - MIN_PROMPT_TOKENS) // TURN_TOKENS)
    history_tokens = prompt_tokens - NEW_TOKENS - (call_count - 1) * TURN_TOKENS // 2
    turn_count, system_tokens = divmod(history_tokens, TURN_TOKENS)
    message_sizes = [system_tokens, *[NEW_TOKENS, OUTPUT_TOKENS] * turn_count]
    calls = [WorkloadCall("c0", (), None, 0.0, NEW_TOKENS, OUTPUT_TOKENS)]
    for index in range(1, call_count):
        parent = calls[-1].call_id
        calls.append(
            WorkloadCall(f"c{index}", (parent,), parent, DELAY_S, NEW_TOKENS, OUTPUT_TOKENS)
        )
    arrival_s, program_count = 0.0, 0
    while arrival_s < duration_s:
        program_id, tenant = f"p{program_count}", f"t{rng.randrange(TENANT_COUNT)}"
        prefix = tuple(
            PrefixPart(f"{seed}/{program_id}/{index}", tokens)
            for index, tokens in enumerate(message_sizes)
            if tokens
        )
        yield WorkloadProgram(program_id, tenant, arrival_s, prefix, calls)
        arrival_s += rng.expovariate(calls_per_s / call_count)
        program_count += 1
