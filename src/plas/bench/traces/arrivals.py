"""Repeats conversations up to a load, and places them on one time axis."""

from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from itertools import count

import msgspec
import numpy as np
from msgspec.structs import replace

from plas.bench.metadata import WorkloadMetadata
from plas.bench.outcomes import compute_program_cost
from plas.bench.scenarios.catalog import RateProfile
from plas.bench.scenarios.generator import MAX_PROGRAM_COUNT
from plas.bench.traces.limits import Adjustment
from plas.bench.workload import PrefixPart, WorkloadProgram
from plas.runtime.config import ConfigError

_RATE_SAMPLE_COUNT = 100_000


class Conversation(msgspec.Struct):
    programs: list[WorkloadProgram]
    has_absolute_times: bool = False
    """Whether `arrival_s` counts from the start of the recording instead of the conversation."""
    metadata: WorkloadMetadata | None = None
    """That of the first program of a workload file."""


def replace_prefix_parts(
    program: WorkloadProgram, replace_part: Callable[[PrefixPart], PrefixPart]
) -> WorkloadProgram:
    calls = [
        replace(call, prefix=tuple(map(replace_part, call.prefix))) if call.prefix else call
        for call in program.calls
    ]
    return replace(program, prefix=tuple(map(replace_part, program.prefix)), calls=calls)


def copy_program(program: WorkloadProgram, suffix: str) -> WorkloadProgram:
    """A part with a slash in its ID is one conversation's own text, which copies do not share."""

    def copy_part(part: PrefixPart) -> PrefixPart:
        return PrefixPart(part.id + suffix, part.tokens) if "/" in part.id else part

    return replace(
        replace_prefix_parts(program, copy_part),
        program_id=program.program_id + suffix,
        session=program.session and program.session + suffix,
    )


def repeat_conversations(
    conversations: list[Conversation],
    service_s: float,
    engines: WorkloadMetadata,
    rng: np.random.Generator,
) -> Iterator[Conversation]:
    """Yield copies of the conversations, in random order, until they offer `service_s`."""
    originals = [conversation.programs for conversation in conversations]
    costs_s = [sum(compute_program_cost(p, engines).service_s for p in item) for item in originals]
    if service_s / sum(costs_s) * sum(map(len, originals)) > MAX_PROGRAM_COUNT:
        raise ConfigError(f"--load needs more than the limit of {MAX_PROGRAM_COUNT:,} programs")
    for copy_index in count():
        for index in rng.permutation(len(originals)).tolist():
            if service_s <= 0:
                return
            service_s -= costs_s[index]
            yield Conversation([copy_program(item, f".{copy_index}") for item in originals[index]])


def assign_arrivals(
    conversations: Iterable[Conversation],
    duration_s: float,
    rate: RateProfile,
    period_s: float,
    rng: np.random.Generator,
    counts: Counter[Adjustment],
    wraps_arrivals: bool,
) -> list[WorkloadProgram]:
    """Start each conversation without absolute times at random, so that arrivals follow `rate`.

    With `wraps_arrivals` they wrap around at `duration_s`, which makes them uniform although some
    conversations last for hours. The time axis is then warped by the integral of `rate`.
    """
    times_s = np.linspace(0, duration_s, _RATE_SAMPLE_COUNT)
    phases, rates = np.array(rate).T
    uniform_times_s = np.cumsum(np.interp(times_s / period_s % 1, phases, rates))
    uniform_times_s *= duration_s / uniform_times_s[-1]
    programs = []
    for conversation in conversations:
        if conversation.has_absolute_times:
            programs += conversation.programs
            continue
        start_s = rng.uniform(0, duration_s)
        periods = {(start_s + item.arrival_s) // duration_s for item in conversation.programs}
        counts[Adjustment.WRAPPED_TRACE] += wraps_arrivals and len(periods) > 1
        for program in conversation.programs:
            time_s = start_s + program.arrival_s
            if wraps_arrivals:
                time_s = float(np.interp(time_s % duration_s, uniform_times_s, times_s))
            programs.append(replace(program, arrival_s=round(time_s, 3)))
    return sorted(programs, key=lambda program: program.arrival_s)
