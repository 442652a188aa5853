"""Samples one worker's share of a swing of recorded conversations, from its steady state on."""

import math
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

import msgspec
import numpy as np
from msgspec.structs import replace

from plas.bench.metadata import WorkloadMetadata
from plas.bench.outcomes import compute_program_cost
from plas.bench.scenarios.catalog import SCENARIOS
from plas.bench.traces.arrivals import copy_program
from plas.bench.workload import PrefixHistory, PrefixPart, WorkloadProgram, read_workload
from plas.protocol.cost_model import DEFAULT_COST_MODEL
from scripts.target_fleet.layout import TENANT_COUNT, Layout

SWING = SCENARIOS["swing"]
TYPICAL_SLOWDOWN = 1.5
"""Of a call. It only decides where a program that began before the run is resumed."""
RESUMED_SUFFIX = "+resumed"


class Run(msgspec.Struct):
    """One load on a fleet. Times are seconds from `start_at`."""

    name: str
    conversations_path: str
    """A workload file with one tenant per conversation."""
    load: float
    seed: int
    phase_s: float
    """The time within the swing's second period at which the run starts."""
    duration_s: float
    warmup_s: float
    """Programs that began earlier are resumed within this time, and none is scored."""
    loss_s: float | None
    """When the first zone is lost, and with it a third of the contexts in the KV store."""
    start_at: float

    def get_origin_s(self) -> float:
        return SWING.period_s + self.phase_s


def sample_programs(layout: Layout, run: Run, worker: int) -> list[WorkloadProgram]:
    """Return the programs from the start of the first period to the run's end, by arrival."""
    recordings = defaultdict[str, list[WorkloadProgram]](list)
    for program in read_workload(Path(run.conversations_path)):
        recordings[program.tenant].append(program)
    conversations = list(recordings.values())
    service_s = sum(compute_program_cost(p).service_s for item in conversations for p in item)
    span_s = max(item[-1].arrival_s - item[0].arrival_s for item in conversations)

    times_s = np.arange(0, run.get_origin_s() + run.duration_s, 0.01)
    phases, rates = np.array(SWING.streams[0].rate).T
    warped_s = 0.01 * np.cumsum(np.interp(times_s / SWING.period_s % 1, phases, rates))
    warped_s /= np.trapezoid(rates, phases)

    model_counts = layout.count_model_servers()
    offered_service = run.load * layout.server_speed * layout.server_count / layout.count_workers()
    rng = np.random.default_rng([run.seed, worker])
    count = rng.poisson(offered_service * len(conversations) / service_s * (span_s + warped_s[-1]))
    models = rng.choice(
        list(model_counts), count, p=np.divide([*model_counts.values()], model_counts.total())
    )
    starts_s = rng.uniform(-span_s, warped_s[-1], count)
    programs = []
    for copy_index, index in enumerate(rng.integers(len(conversations), size=count).tolist()):
        conversation, session = conversations[index], f"{run.name}-{worker}.{copy_index}"
        for original in conversation:
            time_s = starts_s[copy_index] + original.arrival_s - conversation[0].arrival_s
            if 0 <= time_s < warped_s[-1]:
                program = copy_program(original, f".{session}")
                program.arrival_s = float(times_s[np.searchsorted(warped_s, time_s)])
                program.session, program.tenant = session, f"t{index % TENANT_COUNT}"
                model = str(models[copy_index])
                program.calls = [replace(call, model=model) for call in program.calls]
                program.metadata = None
                programs.append(program)
    programs.sort(key=lambda program: program.arrival_s)
    history = PrefixHistory()
    for program in programs:
        history.add_program(program)
    return programs


def build_metadata(layout: Layout) -> WorkloadMetadata:
    return WorkloadMetadata(engine_speeds=(layout.server_speed,))


def _estimate_timeline(program: WorkloadProgram) -> Iterator[tuple[float, float, int]]:
    """Yield the start, the end and the context tokens of each call, as if they ran in a row."""
    contexts: dict[str | None, int] = {}
    end_s, model = program.arrival_s, DEFAULT_COST_MODEL
    for call in program.calls:
        if call.parent is None:
            contexts[None] = sum(part.tokens for part in program.get_call_prefix(call))
        tokens = (
            contexts[call.parent] + call.new_tokens,
            contexts[call.parent],
            call.output_tokens,
        )
        start_s = end_s + call.delay_s
        alone_s = model.compute_service_s(*tokens) + model.compute_overhead_s(*tokens)
        end_s = start_s + TYPICAL_SLOWDOWN * alone_s
        contexts[call.call_id] = tokens[0] + call.output_tokens
        yield start_s, end_s, contexts[call.call_id]


def _resume_program(program: WorkloadProgram, resume_s: float) -> WorkloadProgram | None:
    """Return the calls from `resume_s` on. The earlier ones become a part of their prefixes."""
    skipped_prefixes: dict[str | None, tuple[PrefixPart, ...]] = {}
    calls, arrival_s = [], math.inf
    for call, (start_s, _, tokens) in zip(program.calls, _estimate_timeline(program), strict=True):
        if start_s < resume_s:
            part_id = f"{program.program_id}/{call.call_id}"
            is_root = call.parent is None
            prefix = (
                program.get_call_prefix(call) if is_root else skipped_prefixes[call.parent][:-1]
            )
            part = PrefixPart(part_id, tokens - sum(item.tokens for item in prefix))
            skipped_prefixes[call.call_id] = (*prefix, part)
            continue
        arrival_s = min(arrival_s, start_s)
        depends_on = tuple(item for item in call.depends_on if item not in skipped_prefixes)
        delay_s = call.delay_s if depends_on else start_s - arrival_s
        calls.append(replace(call, depends_on=depends_on, delay_s=delay_s))
        if call.parent in skipped_prefixes:
            calls[-1].parent, calls[-1].prefix = None, skipped_prefixes[call.parent]
    if not calls:
        return None
    program_id = program.program_id + RESUMED_SUFFIX
    return replace(
        program, program_id=program_id, arrival_s=arrival_s, calls=calls, cold_prefix_tokens=0
    )


def list_live_programs(
    layout: Layout, run: Run, worker: int
) -> tuple[list[WorkloadProgram], dict[str, float]]:
    """Return the programs to replay, and by ID the time for which their sessions were idle."""
    rng, origin_s = np.random.default_rng([run.seed, worker, 1]), run.get_origin_s()
    programs, idle_times_s, session_ends_s = [], {}, dict[str | None, float]()
    for original in sample_programs(layout, run, worker):
        idle_s = original.arrival_s - session_ends_s.get(original.session, 0.0)
        session_ends_s[original.session] = [*_estimate_timeline(original)][-1][1]
        program: WorkloadProgram | None = original
        if original.arrival_s < origin_s:
            program, idle_s = _resume_program(original, origin_s + rng.uniform(0, run.warmup_s)), 0
        if program is not None:
            program.arrival_s -= origin_s
            programs.append(program)
            idle_times_s[program.program_id] = idle_s
    return sorted(programs, key=lambda program: program.arrival_s), idle_times_s
