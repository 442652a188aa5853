"""What a program would cost alone, and what happened to it in a run."""

from collections.abc import Iterable, Sequence
from pathlib import Path

import msgspec

from plas.bench.files import open_output_file
from plas.bench.workload import WorkloadProgram, compute_mean_speed
from plas.protocol.cost_model import DEFAULT_COST_MODEL, CostModel


class ProgramCost(msgspec.Struct, gc=False):
    """A program's cost with each parent's context cached."""

    alone_s: float
    """The critical path with each call alone on an engine, delays included.

    The prefix is cached too, except for the parts that no earlier program has used.
    """
    service_s: float
    """The sum over all calls, with the whole prefix cached."""


def compute_program_cost(
    program: WorkloadProgram, cost_model: CostModel = DEFAULT_COST_MODEL, speed: float = 1.0
) -> ProgramCost:
    """`speed` is that of the engine on which the program runs alone. Service ignores it."""
    context_tokens: dict[str, int] = {}
    finish_s: dict[str, float] = {}
    total_service_s = 0.0
    for call in program.calls:
        if call.parent is None:
            cached_tokens = sum(part.tokens for part in program.get_call_prefix(call))
        else:
            cached_tokens = context_tokens[call.parent]
        prompt_tokens = cached_tokens + call.new_tokens
        context_tokens[call.call_id] = prompt_tokens + call.output_tokens
        service_s = cost_model.compute_service_s(prompt_tokens, cached_tokens, call.output_tokens)
        total_service_s += service_s
        is_first = not call.depends_on and call.prefix is None
        if cold_tokens := (program if is_first else call).cold_prefix_tokens:
            cached_tokens -= cold_tokens
            service_s = cost_model.compute_service_s(
                prompt_tokens, cached_tokens, call.output_tokens
            )
        ready_s = 0.0
        for dependency_id in call.depends_on:
            if finish_s[dependency_id] > ready_s:
                ready_s = finish_s[dependency_id]
        overhead_s = cost_model.compute_overhead_s(prompt_tokens, cached_tokens, call.output_tokens)
        finish_s[call.call_id] = ready_s + call.delay_s + service_s / speed + overhead_s / speed
    return ProgramCost(max(finish_s.values()), total_service_s)


class ProgramOutcome(msgspec.Struct, gc=False):
    """Times are unscaled seconds on the workload's clock."""

    program_id: str
    tenant: str
    arrival_s: float
    alone_s: float
    service_s: float
    call_count: int
    finish_s: float | None = None
    refusal_count: int = 0
    max_wait_s: float = 0.0
    """The longest time for which one of its calls was runnable without a new output token."""
    max_program_wait_s: float | None = None
    """The same with no token for any of its calls. Only a simulation measures it."""
    completed_call_count: int = 0
    promoted_call_count: int = 0
    prefill_tokens: int = 0
    minimum_prefill_tokens: int = 0
    cold_prefix_tokens: int = 0
    call_latencies_s: list[float] | None = None
    """The latency of each completed call. A simulation records it for the probe tenant."""

    def record_call(
        self, new_tokens: int, prefill_tokens: int, max_wait_s: float, was_promoted: bool
    ) -> None:
        """Add a completed call. `prefill_tokens` is its prefill work, recomputes included."""
        if not self.completed_call_count:
            new_tokens += self.cold_prefix_tokens
        self.completed_call_count += 1
        self.promoted_call_count += was_promoted
        self.minimum_prefill_tokens += new_tokens
        self.prefill_tokens += prefill_tokens
        if max_wait_s > self.max_wait_s:
            self.max_wait_s = max_wait_s


def create_outcome(
    program: WorkloadProgram,
    cost_model: CostModel = DEFAULT_COST_MODEL,
    engine_speeds: Sequence[float] = (),
) -> ProgramOutcome:
    """Return the outcome of a program that has not started."""
    cost = compute_program_cost(program, cost_model, compute_mean_speed(engine_speeds))
    return ProgramOutcome(
        program.program_id,
        program.tenant,
        program.arrival_s,
        cost.alone_s,
        cost.service_s,
        len(program.calls),
        cold_prefix_tokens=program.cold_prefix_tokens
        + sum(call.cold_prefix_tokens for call in program.calls),
    )


_EXPORTED_FIELDS = ("program_id", "arrival_s", "finish_s", "alone_s", "refusal_count", "max_wait_s")


def write_outcomes(path: Path, outcomes: Iterable[ProgramOutcome]) -> None:
    """Write the file of `--programs-out`, in arrival order."""
    with open_output_file(path) as file:
        for outcome in sorted(outcomes, key=lambda outcome: outcome.arrival_s):
            row = {field: getattr(outcome, field) for field in _EXPORTED_FIELDS}
            file.write(msgspec.json.encode(row) + b"\n")
