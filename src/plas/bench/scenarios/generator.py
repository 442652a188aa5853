"""Turns a scenario, a fleet size, a load and a seed into programs."""

import heapq
from collections.abc import Iterator

import msgspec
import numpy as np

from plas.bench.metadata import (
    ScoringWindow,
    WorkloadMetadata,
    compute_source_digest,
    divide_engines,
)
from plas.bench.scenarios.catalog import SCENARIOS, STEADY_RATE, Stream
from plas.bench.scenarios.programs import ProgramSampler, estimate_mean_service_s
from plas.bench.workload import PrefixHistory, WorkloadProgram
from plas.runtime.config import ConfigError

REFERENCE_LOAD = 0.55
MAX_PROGRAM_COUNT = 50_000_000


class GeneratedWorkload:
    """`load` is the offered service with a perfect cache, per engine and second.

    `period_s` and `duration_s` default to the scenario's own.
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
    ) -> None:
        scenario = SCENARIOS[scenario_name]
        self._period_s = period_s or scenario.period_s
        self.duration_s = duration_s or self._period_s * scenario.period_count
        self._drain_s = scenario.drain_s
        self._seed = seed
        self._engine_count = engine_count
        self._generate_probes = scenario.generate_probes
        self._streams = list(scenario.streams)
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
        options = (float(self._period_s), is_steady)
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
        count = rng.poisson(self._program_rates[index] * rates.max() * self.duration_s)
        times = np.sort(rng.uniform(0, self.duration_s, count))
        accepted_shares = np.interp(times / self._period_s % 1, phases, rates) / rates.max()
        sampler = ProgramSampler(stream.programs, rng)
        for arrival_s in times[rng.random(count) < accepted_shares].round(3).tolist():
            yield sampler.sample_program("", arrival_s)


def _flatten_rate(stream: Stream) -> Stream:
    phases, rates = np.array(stream.rate).T
    load_share = stream.load_share * float(np.trapezoid(rates, phases))
    return msgspec.structs.replace(stream, load_share=load_share, rate=STEADY_RATE)
