"""Turns a scenario, a fleet size, a load and a seed into programs."""

import heapq
import math
from collections.abc import Iterable, Iterator

import msgspec
import numpy as np

from plas.bench.metadata import (
    ScoringWindow,
    WorkloadMetadata,
    compute_source_digest,
    divide_engines,
)
from plas.bench.scenarios.catalog import SCENARIOS, STEADY_RATE, Stream, build_batch_streams
from plas.bench.scenarios.programs import ProgramSampler, estimate_mean_service_s
from plas.bench.workload import PrefixHistory, PrefixPart, WorkloadProgram
from plas.runtime.config import ConfigError

REFERENCE_LOAD = 0.55
MAX_PROGRAM_COUNT = 50_000_000


class GeneratedWorkload:
    """`load` is the offered service with a perfect cache, per engine and second.

    `period_s` and `duration_s` default to the scenario's own. `batch_load` adds that much batch
    work, and leaves the scenario's programs as they are.
    """

    def __init__(
        self,
        scenario_name: str,
        engine_count: int,
        load: float = REFERENCE_LOAD,
        seed: int = 0,
        period_s: float | None = None,
        duration_s: float | None = None,
        is_steady: bool = False,
        batch_load: float = 0.0,
    ) -> None:
        scenario = SCENARIOS[scenario_name]
        self._period_s = period_s or scenario.period_s
        self.duration_s = duration_s or self._period_s * scenario.period_count
        self._drain_s = scenario.drain_s
        self._seed = seed
        self._engine_count = engine_count
        self._generate_probes = scenario.generate_probes
        self._streams = list(scenario.streams)
        if batch_load:
            self._streams += build_batch_streams(batch_load / load)
        if is_steady:
            self._streams = [_flatten_rate(stream) for stream in self._streams]
        self._program_rates = [
            load * engine_count * stream.load_share / estimate_mean_service_s(stream.programs)
            for stream in self._streams
        ]
        if sum(self._program_rates) * self.duration_s > MAX_PROGRAM_COUNT:
            raise ConfigError(
                f"{engine_count} engines at load {load:g} for {self.duration_s:g} s need more than "
                f"the limit of {MAX_PROGRAM_COUNT:,} programs per file"
            )
        options = (float(self._period_s), is_steady, *filter(None, [batch_load]))
        self.metadata = WorkloadMetadata(
            scenario_name,
            seed,
            load,
            engine_count,
            scenario.engine_speeds,
            self._build_scoring(),
            probe_tenant=scenario.probe_tenant,
            calls_per_program_id=scenario.calls_per_program_id,
            source_digest=""
            if options == (scenario.period_s, False)
            else compute_source_digest(*options),
            model_engine_counts=divide_engines(engine_count, scenario.model_weights),
        )

    def _build_scoring(self) -> ScoringWindow:
        """From two periods on the first is a warm-up, and from three on the last is not scored."""
        period_s, duration_s = self._period_s, self.duration_s
        return ScoringWindow(
            period_s if duration_s >= 2 * period_s else 0.0,
            duration_s - period_s if duration_s >= 3 * period_s else duration_s,
            duration_s + self._drain_s,
        )

    def generate_programs(self) -> Iterator[WorkloadProgram]:
        streams = list(map(self._generate_stream, range(len(self._streams))))
        if self._generate_probes is not None:
            streams.append(self._generate_probes(self._engine_count, self.duration_s))
        prefix_history = PrefixHistory()
        merged = heapq.merge(*streams, key=lambda program: program.arrival_s)
        for index, program in enumerate(merged):
            program.program_id = f"p{index}"
            prefix_history.add_program(program)
            yield program

    def _generate_stream(self, index: int) -> Iterator[WorkloadProgram]:
        """Thin a Poisson process at the peak rate down to the stream's rate profile."""
        stream = self._streams[index]
        rng = np.random.default_rng([self._seed, index])
        phases, rates = np.array(stream.rate).T
        grouping = stream.grouping
        is_burst = grouping is not None and grouping.is_burst
        group_size = (grouping.program_count if grouping else 1) * (
            self._engine_count if is_burst else 1
        )
        mean_count = self._program_rates[index] / group_size * rates.max() * self.duration_s
        if is_burst:
            times = (np.arange(mean_count) + rng.random(math.ceil(mean_count))) / mean_count
            times = times[times < 1] * self.duration_s
        else:
            times = np.sort(rng.uniform(0, self.duration_s, rng.poisson(mean_count)))
        accepted_shares = np.interp(times / self._period_s % 1, phases, rates) / rates.max()
        sampler = ProgramSampler(stream.programs, rng)
        times = times[rng.random(len(times)) < accepted_shares].repeat(group_size)
        if grouping is not None:
            times += rng.uniform(0, grouping.spread_s, len(times))
        order = times.argsort(kind="stable")
        for position, arrival_s in zip(order.tolist(), times[order].round(3).tolist(), strict=True):
            program = sampler.sample_program("", arrival_s)
            if grouping is not None:
                *shared, own = program.prefix
                part_id = f"{own.id}-{index}-{position // group_size}"
                program.prefix = (*shared, PrefixPart(part_id, own.tokens))
            yield program


def add_batch_programs(
    programs: Iterable[WorkloadProgram],
    engine_count: int,
    load: float,
    seed: int,
    duration_s: float,
) -> Iterator[WorkloadProgram]:
    """Merge the batch work of `rollouts`, at `load`, into `programs`."""
    workload = GeneratedWorkload("batch", engine_count, load, seed, duration_s=duration_s)
    batch = (
        msgspec.structs.replace(program, program_id=f"batch-{program.program_id}")
        for program in workload.generate_programs()
    )
    return heapq.merge(programs, batch, key=lambda program: program.arrival_s)


def _flatten_rate(stream: Stream) -> Stream:
    phases, rates = np.array(stream.rate).T
    load_share = stream.load_share * float(np.trapezoid(rates, phases))
    return msgspec.structs.replace(stream, load_share=load_share, rate=STEADY_RATE)
