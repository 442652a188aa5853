"""Scripted programs of one tenant, each of which tests one property of a policy."""

import math
from collections.abc import Callable, Iterator

from plas.bench.workload import WorkloadCall, WorkloadProgram
from plas.protocol.cost_model import DEFAULT_COST_MODEL

ProbeGenerator = Callable[[int, float], Iterator[WorkloadProgram]]
"""Takes the engine count and the duration in seconds, and yields programs in arrival order."""

PROBE_TENANT = "probe"
LARGE_PROMPT_TOKENS = 60_000
MESSAGE_TOKENS = 100

CHAT_INTERVAL_S = 30
CHAT_TURN_COUNT = 30
CHAT_PAUSE_S = 15.0
FLOOD_PROGRAM_COUNT = 20
FLOOD_FAN_OUT = 4
FLOOD_START_S = 60.0
MASS_RETURN_PROGRAMS_PER_ENGINE = 300
MASS_RETURN_AT_S = 4800.0


def generate_chats(engine_count: int, duration_s: float) -> Iterator[WorkloadProgram]:
    """Yield chats that make many calls and attain little service."""
    calls = [WorkloadCall("c0", (), None, 0.0, MESSAGE_TOKENS, MESSAGE_TOKENS)]
    for index in range(1, CHAT_TURN_COUNT):
        parent = calls[-1].call_id
        calls.append(
            WorkloadCall(
                f"c{index}", (parent,), parent, CHAT_PAUSE_S, MESSAGE_TOKENS, MESSAGE_TOKENS
            )
        )
    for arrival_s in range(0, math.ceil(duration_s), CHAT_INTERVAL_S):
        yield WorkloadProgram("", PROBE_TENANT, float(arrival_s), (), calls)


def generate_flood(engine_count: int, duration_s: float) -> Iterator[WorkloadProgram]:
    """Yield programs that are admitted with a small call, and then offer the fleet's whole time."""
    call_service_s = DEFAULT_COST_MODEL.compute_service_s(LARGE_PROMPT_TOKENS, 0, MESSAGE_TOKENS)
    round_service_s = FLOOD_PROGRAM_COUNT * FLOOD_FAN_OUT * call_service_s
    calls = [WorkloadCall("c0", (), None, 0.0, MESSAGE_TOKENS, MESSAGE_TOKENS)]
    depends_on: tuple[str, ...] = ("c0",)
    for round_index in range(math.ceil(engine_count * duration_s / round_service_s)):
        delay_s = 0.0 if round_index else FLOOD_START_S
        call_ids = tuple(f"c{len(calls) + index}" for index in range(FLOOD_FAN_OUT))
        calls += [
            WorkloadCall(call_id, depends_on, None, delay_s, LARGE_PROMPT_TOKENS, MESSAGE_TOKENS)
            for call_id in call_ids
        ]
        depends_on = call_ids
    for index in range(FLOOD_PROGRAM_COUNT):
        yield WorkloadProgram("", PROBE_TENANT, float(index), (), calls)


def generate_mass_return(engine_count: int, duration_s: float) -> Iterator[WorkloadProgram]:
    """Yield programs that build large contexts one by one, and return at `MASS_RETURN_AT_S`."""
    program_count = MASS_RETURN_PROGRAMS_PER_ENGINE * engine_count
    for index in range(program_count):
        arrival_s = round(0.75 * MASS_RETURN_AT_S * index / program_count, 3)
        delay_s = MASS_RETURN_AT_S - arrival_s
        calls = [
            WorkloadCall("c0", (), None, 0.0, LARGE_PROMPT_TOKENS, 1),
            WorkloadCall("c1", ("c0",), "c0", delay_s, MESSAGE_TOKENS, MESSAGE_TOKENS),
        ]
        yield WorkloadProgram("", PROBE_TENANT, arrival_s, (), calls)
