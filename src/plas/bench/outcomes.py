"""What a program would cost alone, and what happened to it in a run."""

import math
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path
from typing import Protocol

import msgspec

from plas.bench.files import open_output_file
from plas.bench.metadata import EngineProfile, WorkloadMetadata
from plas.bench.workload import WorkloadCall, WorkloadProgram
from plas.protocol.engines import SIMULATED_MODEL

DEFAULT_ENGINES = WorkloadMetadata()


class EngineProfiles(Protocol):
    def get_engine_profile(self, model: str | None) -> EngineProfile: ...


class ProgramCost(msgspec.Struct, gc=False):
    """A program's cost with a perfect cache in each model."""

    alone_s: float
    """The critical path with each call alone on an engine of the mean speed, delays included.

    The prefix is cached too, except for the parts that no earlier program has used in the model.
    """
    service_s: float
    """The sum of `call_services_s`."""
    call_services_s: dict[str, float]
    """By call ID, at a speed of 1 and with the whole prefix cached."""
    cold_tokens: int
    """The tokens that need a prefill beside each call's `new_tokens`."""


class _Context(msgspec.Struct, gc=False):
    """A prefix, or a call's prompt and output."""

    token_count: int
    model: str | None
    """The model that has produced it."""
    parent: "_Context | None" = None
    copied_at: dict[str | None, float] | None = None
    """When a call that extends it has first finished in each other model."""

    def list_missing_contexts(self, model: str | None, start_s: float) -> list["_Context"]:
        """Return the contexts that `model` lacks at `start_s`, from this one toward the prefix."""
        missing, context = [], self
        while context.parent is not None and context.model != model:
            if (context.copied_at or {}).get(model, math.inf) <= start_s:
                break
            missing.append(context)
            context = context.parent
        return missing

    def record_copy(self, model: str | None, time_s: float) -> None:
        self.copied_at = copied_at = self.copied_at or {}
        copied_at[model] = min(copied_at.get(model, math.inf), time_s)


def compute_program_cost(
    program: WorkloadProgram, engines: EngineProfiles = DEFAULT_ENGINES
) -> ProgramCost:
    """Of a parent from another model, only the start that the call's model has seen is cached."""
    contexts: dict[str, _Context] = {}
    finish_s: dict[str, float] = {}
    services_s: dict[str, float] = {}
    total_cold_tokens, first_model = program.cold_prefix_tokens, program.calls[0].model
    previous: WorkloadCall | None = None
    for call in program.calls:
        if previous is None or call.model != previous.model:
            profile = engines.get_engine_profile(call.model)
            cost_model, speed, previous = profile.cost_model, profile.compute_mean_speed(), call
        ready_s = 0.0
        for dependency_id in call.depends_on:
            if finish_s[dependency_id] > ready_s:
                ready_s = finish_s[dependency_id]
        start_s = ready_s + call.delay_s
        if call.parent is None:
            parent = _Context(sum(part.tokens for part in program.get_call_prefix(call)), None)
        else:
            parent = contexts[call.parent]
        missing = parent.list_missing_contexts(call.model, start_s)
        cached_tokens = ((missing and missing[-1].parent) or parent).token_count
        prompt_tokens, output_tokens = parent.token_count + call.new_tokens, call.output_tokens
        contexts[call.call_id] = _Context(prompt_tokens + output_tokens, call.model, parent)
        service_s = cost_model.compute_service_s(prompt_tokens, cached_tokens, output_tokens)
        services_s[call.call_id] = service_s
        total_cold_tokens += parent.token_count - cached_tokens + call.cold_prefix_tokens
        is_first = not call.depends_on and call.prefix is None and call.model == first_model
        if cold_tokens := (program if is_first else call).cold_prefix_tokens:
            cached_tokens -= cold_tokens
            service_s = cost_model.compute_service_s(prompt_tokens, cached_tokens, output_tokens)
        overhead_s = cost_model.compute_overhead_s(prompt_tokens, cached_tokens, output_tokens)
        end_s = finish_s[call.call_id] = start_s + service_s / speed + overhead_s / speed
        for context in missing:
            context.record_copy(call.model, end_s)
    return ProgramCost(
        max(finish_s.values()), sum(services_s.values()), services_s, total_cold_tokens
    )


class ModelService:
    """Sums the service that the calls of each model need with a perfect cache."""

    def __init__(self, engines: EngineProfiles) -> None:
        self._engines = engines
        self._totals_s: defaultdict[str, float] = defaultdict(float)

    def add_program(self, program: WorkloadProgram) -> ProgramCost:
        cost = compute_program_cost(program, self._engines)
        for call in program.calls:
            self._totals_s[call.model or SIMULATED_MODEL] += cost.call_services_s[call.call_id]
        return cost

    def compute_totals_s(self) -> dict[str, float]:
        """Return the seconds on engines of each model's mean speed."""
        return {
            model: total_s / self._engines.get_engine_profile(model).compute_mean_speed()
            for model, total_s in self._totals_s.items()
        }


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
    cold_tokens: int = 0
    call_latencies_s: list[float] | None = None
    """The latency of each completed call. A simulation records it for the probe tenant."""
    is_batch: bool = False

    def record_call(
        self, new_tokens: int, prefill_tokens: int, max_wait_s: float, was_promoted: bool
    ) -> None:
        """Add a completed call. `prefill_tokens` is its prefill work, recomputes included."""
        if not self.completed_call_count:
            new_tokens += self.cold_tokens
        self.completed_call_count += 1
        self.promoted_call_count += was_promoted
        self.minimum_prefill_tokens += new_tokens
        self.prefill_tokens += prefill_tokens
        if max_wait_s > self.max_wait_s:
            self.max_wait_s = max_wait_s


def create_outcome(program: WorkloadProgram, cost: ProgramCost) -> ProgramOutcome:
    """Return the outcome of a program that has not started."""
    return ProgramOutcome(
        program.program_id,
        program.tenant,
        program.arrival_s,
        cost.alone_s,
        cost.service_s,
        len(program.calls),
        cold_tokens=cost.cold_tokens,
        is_batch=program.is_batch,
    )


_EXPORTED_FIELDS = ("program_id", "arrival_s", "finish_s", "alone_s", "refusal_count", "max_wait_s")


def write_outcomes(path: Path, outcomes: Iterable[ProgramOutcome]) -> None:
    """Write the file of `--programs-out`, in arrival order."""
    with open_output_file(path) as file:
        for outcome in sorted(outcomes, key=lambda outcome: outcome.arrival_s):
            row = {field: getattr(outcome, field) for field in _EXPORTED_FIELDS}
            if outcome.is_batch:
                row["service_class"] = "batch"
            file.write(msgspec.json.encode(row) + b"\n")
