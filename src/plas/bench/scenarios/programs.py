"""Samples programs: their calls, prefixes and tenants."""

from collections.abc import Callable, Iterator
from itertools import chain, count
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from plas.bench.outcomes import compute_program_cost
from plas.bench.scenarios.models import ModelMix
from plas.bench.workload import PrefixPart, WorkloadCall, WorkloadProgram
from plas.protocol.settings import ServiceClass

ZIPF_EXPONENT = 1.1
_BLOCK_SIZE = 16_384
_CALIBRATION_CALL_COUNT = 150_000


class LogNormal(msgspec.Struct, frozen=True):
    """Samples outside the bounds are moved to them."""

    median: float
    sigma: float
    low: float
    high: float

    def sample(self, rng: np.random.Generator, size: int) -> NDArray[np.float64]:
        return np.clip(rng.lognormal(np.log(self.median), self.sigma, size), self.low, self.high)


class Mixture(msgspec.Struct, frozen=True):
    common: LogNormal
    rare: LogNormal
    rare_share: float

    def sample(self, rng: np.random.Generator, size: int) -> NDArray[np.float64]:
        is_rare = rng.random(size) < self.rare_share
        return np.where(is_rare, self.rare.sample(rng, size), self.common.sample(rng, size))


class Population(msgspec.Struct, frozen=True):
    """`size` IDs, whose popularity follows Zipf's law."""

    name: str
    size: int
    tokens: int = 0

    def sample(self, rng: np.random.Generator, size: int) -> NDArray[np.int64]:
        weights = np.arange(1, self.size + 1) ** -ZIPF_EXPONENT
        return rng.choice(self.size, size, p=weights / weights.sum())


class ProgramDistribution(msgspec.Struct, frozen=True):
    """The defaults are those of the frozen scenario `swing`."""

    call_count: LogNormal = LogNormal(7, 1.37, 3, 300)
    prefix: tuple[Population, ...] = (Population("system", 5, 1500), Population("repo", 2000, 500))
    tenants: Population = Population("tenant", 200)
    first_tokens: LogNormal = LogNormal(2000, 0.9, 100, 28_000)
    later_tokens: LogNormal = LogNormal(700, 1.2, 10, 12_000)
    output_tokens: LogNormal = LogNormal(200, 0.9, 8, 4000)
    delay_s: LogNormal | Mixture = Mixture(
        LogNormal(0.6, 1.2, 0.02, 900), LogNormal(30, 1.2, 0.02, 900), 0.05
    )
    fan_out_share: float = 0.02
    branch_count: tuple[int, int] = (2, 4)
    branch_call_count: tuple[int, int] = (1, 5)
    max_prompt_tokens: int = 60_000
    compacted_tokens: int = 10_000
    model_mix: ModelMix | None = None
    service_class: ServiceClass = "interactive"


def _buffer_samples(sample_block: Callable[[], NDArray[Any]]) -> Callable[[], Any]:
    """Return a function that yields one sample per call, at the cost of numpy's bulk sampling."""
    return chain.from_iterable(sample_block().tolist() for _ in count()).__next__


class ProgramSampler:
    """An endless source of programs. Equal arguments give equal programs."""

    def __init__(self, distribution: ProgramDistribution, rng: np.random.Generator) -> None:
        def buffer_integers(source: LogNormal | Population) -> Callable[[], int]:
            return _buffer_samples(lambda: source.sample(rng, _BLOCK_SIZE).astype(np.int64))

        self._distribution = distribution
        self._rng = rng
        self._sample_call_count = buffer_integers(distribution.call_count)
        self._sample_tenant = buffer_integers(distribution.tenants)
        self._prefix_samplers = [(part, buffer_integers(part)) for part in distribution.prefix]
        self._sample_first_tokens = buffer_integers(distribution.first_tokens)
        self._sample_later_tokens = buffer_integers(distribution.later_tokens)
        self._sample_output_tokens = buffer_integers(distribution.output_tokens)
        self._sample_delay_s = _buffer_samples(
            lambda: distribution.delay_s.sample(rng, _BLOCK_SIZE).round(3)
        )
        self._sample_uniform = _buffer_samples(lambda: rng.random(_BLOCK_SIZE))
        self._prefix_tokens = sum(part.tokens for part in distribution.prefix)
        self._call_ids = [f"c{index}" for index in range(int(distribution.call_count.high))]

    def sample_program(
        self, program_id: str, arrival_s: float, call_count: int | None = None
    ) -> WorkloadProgram:
        prefix = tuple(
            PrefixPart(f"{part.name}-{sample_index()}", part.tokens)
            for part, sample_index in self._prefix_samplers
        )
        tenant = f"{self._distribution.tenants.name}-{self._sample_tenant()}"
        calls = self._sample_calls(call_count or self._sample_call_count())
        if (model_mix := self._distribution.model_mix) is not None:
            model_mix.assign_models(calls, self._sample_uniform)
        service_class = self._distribution.service_class
        return WorkloadProgram(
            program_id, tenant, arrival_s, prefix, calls, service_class=service_class
        )

    def _sample_calls(self, call_count: int) -> list[WorkloadCall]:
        new_tokens, output_tokens = self._sample_first_tokens(), self._sample_output_tokens()
        calls = [WorkloadCall("c0", (), None, 0.0, new_tokens, output_tokens)]
        context_tokens = self._prefix_tokens + new_tokens + output_tokens
        while len(calls) < call_count:
            parent = calls[-1].call_id
            branch_ends = []
            if self._sample_uniform() < self._distribution.fan_out_share:
                for branch_length in self._sample_branch_lengths(call_count - len(calls) - 1):
                    branch_end, branch_tokens = parent, context_tokens
                    for _ in range(branch_length):
                        branch_tokens = self._append_call(
                            calls, (branch_end,), branch_end, branch_tokens
                        )
                        branch_end = calls[-1].call_id
                    branch_ends.append(branch_end)
            depends_on = tuple(branch_ends) or (parent,)
            context_tokens = self._append_call(calls, depends_on, parent, context_tokens)
        return calls

    def _sample_branch_lengths(self, max_call_count: int) -> list[int]:
        """Return no branches if they would take more than `max_call_count` calls."""
        branch_count = self._rng.integers(*self._distribution.branch_count, endpoint=True)
        low, high = self._distribution.branch_call_count
        lengths: list[int] = self._rng.integers(low, high + 1, int(branch_count)).tolist()
        return lengths if sum(lengths) <= max_call_count else []

    def _append_call(
        self,
        calls: list[WorkloadCall],
        depends_on: tuple[str, ...],
        parent: str | None,
        context_tokens: int,
    ) -> int:
        """Append a call that extends `context_tokens`, and return the size of its own context."""
        new_tokens, output_tokens = self._sample_later_tokens(), self._sample_output_tokens()
        if context_tokens + new_tokens > self._distribution.max_prompt_tokens:
            parent, context_tokens = None, self._prefix_tokens
            new_tokens = self._distribution.compacted_tokens
        call_id, delay_s = self._call_ids[len(calls)], self._sample_delay_s()
        calls.append(WorkloadCall(call_id, depends_on, parent, delay_s, new_tokens, output_tokens))
        return context_tokens + new_tokens + output_tokens


def sample_programs(seed: int, id_prefix: str = "p") -> Iterator[WorkloadProgram]:
    """Yield programs of `swing` without end, all with an `arrival_s` of 0."""
    sampler = ProgramSampler(ProgramDistribution(), np.random.default_rng(seed))
    return (sampler.sample_program(f"{id_prefix}{index}", 0.0) for index in count())


def estimate_mean_service_s(distribution: ProgramDistribution) -> float:
    """Return the mean service of a program with a perfect cache, to about 0.5%.

    The call counts are evenly spaced quantiles, because their tail dominates the variance.
    """
    rng = np.random.default_rng(0)
    call_counts = np.sort(distribution.call_count.sample(rng, 1_000_000).astype(np.int64))
    stride = int(call_counts.sum()) // _CALIBRATION_CALL_COUNT
    sampler = ProgramSampler(distribution, rng)
    programs = (
        sampler.sample_program("p", 0.0, call_count)
        for call_count in call_counts[stride // 2 :: stride].tolist()
    )
    return float(np.mean([compute_program_cost(program).service_s for program in programs]))
