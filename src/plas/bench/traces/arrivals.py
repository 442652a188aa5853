"""Places conversations on one time axis. The traces record no absolute times."""

from collections import Counter
from collections.abc import Iterable, Iterator
from itertools import count

import msgspec
import numpy as np

from plas.bench.outcomes import compute_program_cost
from plas.bench.scenarios.generator import MAX_PROGRAM_COUNT
from plas.bench.traces.conversion import Adjustment, ImportLimits, TraceConverter
from plas.bench.traces.reader import Trace
from plas.bench.workload import PrefixPart, WorkloadProgram
from plas.runtime.config import ConfigError

Conversation = list[WorkloadProgram]


def convert_traces(
    traces: Iterable[Trace], limits: ImportLimits, counts: Counter[Adjustment]
) -> list[Conversation]:
    """Return the conversations in the order of their IDs, whatever the order of the files."""
    conversations: dict[str, Conversation] = {}
    for trace in traces:
        if trace.id in conversations:
            counts[Adjustment.REPEATED_TRACE] += 1
        elif programs := list(TraceConverter(trace, limits, counts).convert_turns()):
            conversations[trace.id] = programs
        else:
            counts[Adjustment.EMPTY_TRACE] += 1
    if not conversations:
        raise ConfigError("the traces contain no request")
    return [conversations[trace_id] for trace_id in sorted(conversations)]


def _copy_program(program: WorkloadProgram, copy_index: int) -> WorkloadProgram:
    """Copies share their tool definitions, and no other text."""
    own_id = f"{program.tenant}/"
    prefix = tuple(
        PrefixPart(f"{part.id}.{copy_index}", part.tokens) if part.id.startswith(own_id) else part
        for part in program.prefix
    )
    program_id = f"{program.program_id}.{copy_index}"
    return msgspec.structs.replace(program, program_id=program_id, prefix=prefix)


def repeat_conversations(
    conversations: list[Conversation], service_s: float, rng: np.random.Generator
) -> Iterator[Conversation]:
    """Yield copies of the conversations, in random order, until they offer `service_s`."""
    costs_s = [sum(compute_program_cost(p).service_s for p in item) for item in conversations]
    if service_s / sum(costs_s) * sum(map(len, conversations)) > MAX_PROGRAM_COUNT:
        raise ConfigError(f"--load needs more than the limit of {MAX_PROGRAM_COUNT:,} programs")
    for copy_index in count():
        for index in rng.permutation(len(conversations)).tolist():
            if service_s <= 0:
                return
            service_s -= costs_s[index]
            yield [_copy_program(program, copy_index) for program in conversations[index]]


def assign_arrivals(
    conversations: Iterable[Conversation], duration_s: float, rng: np.random.Generator
) -> list[WorkloadProgram]:
    """Start each conversation at a random time, and wrap arrivals around at `duration_s`.

    The wrap keeps the arrival rate steady, although some conversations last for hours.
    """
    programs = []
    for conversation in conversations:
        start_s = rng.uniform(0, duration_s)
        for program in conversation:
            arrival_s = round((start_s + program.arrival_s) % duration_s, 3)
            programs.append(msgspec.structs.replace(program, arrival_s=arrival_s))
    return sorted(programs, key=lambda program: program.arrival_s)
