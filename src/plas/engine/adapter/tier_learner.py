"""Learns a server's tiers from the requests whose stored context its device lacks.

Such a request's cached tokens show whether a tier had the context, and its delay beyond the cost
model shows the time of the load. Every kind of server and store gives that evidence.
"""

import math
import statistics
from collections import deque
from collections.abc import Iterable, Sequence
from typing import NamedTuple

import msgspec

from plas.engine.adapter.calibration import PREDICTION_ERROR
from plas.protocol.cost_model import PS_PER_S, CostModel
from plas.protocol.tiers import (
    AGE_BIN_COUNT,
    NO_LOADS,
    NO_TIERS,
    LoadProfile,
    StoredContext,
    TierEstimate,
    find_age_bin,
)

MIN_LOOKUP_TOKENS = 512
MIN_LOOKUP_SHARE = 0.1
"""A smaller stored part of a prompt is within the errors of block sizes and of token estimates."""
SAMPLE_COUNT = 16
"""Each estimate follows this many of its latest samples."""
FOUND_HIT_RATIO, LOST_HIT_RATIO = 0.65, 0.35
"""A tier is found above the first ratio of hits, and lost below the second."""
PRIOR_LOAD_RATIO = 0.1
"""Until a load has been timed, it is assumed to take this share of the recompute."""
PUBLISHED_HIT_CHANGE = 0.1
PUBLISHED_TIME_CHANGE = 0.2


class Delay(NamedTuple):
    """How much longer a request took than the cost model predicts, and the error of that time."""

    excess_s: float
    error_s: float


class Lookup(msgspec.Struct, gc=False):
    """The stored part of a prompt that the device lacks, in estimates of the server's counts."""

    context: StoredContext
    start_tokens: int
    token_count: int
    loaded_tokens: int
    loaded_at: float
    """Predictions. The server runs one load at a time."""
    has_idle_link: bool
    delay: Delay = Delay(0.0, math.inf)


class _Load(NamedTuple):
    token_s: float
    recompute_token_s: float
    weight: float


def _fill_gaps(values: Sequence[float | None], default: float) -> tuple[float, ...]:
    """Give a bin without samples the value of the next younger one, or else of the youngest."""
    latest = next((value for value in values if value is not None), default)
    return tuple(latest := latest if value is None else value for value in values)


def _find_median_load(loads: Iterable[_Load]) -> _Load:
    """Return the weighted median, which a wait in the server's queue does not move."""
    ordered = sorted(loads)
    remaining_weight = sum(load.weight for load in ordered) / 2
    return next(
        load for load in ordered if (remaining_weight := remaining_weight - load.weight) <= 0
    )


def _differs(new: LoadProfile, old: LoadProfile) -> bool:
    ratios = zip(new.hit_ratios, old.hit_ratios, strict=True)
    times_s = zip(new.token_s, old.token_s, strict=True)
    return not (
        all(math.isclose(*pair, abs_tol=PUBLISHED_HIT_CHANGE) for pair in ratios)
        and all(math.isclose(*pair, rel_tol=PUBLISHED_TIME_CHANGE) for pair in times_s)
    )


class _Samples:
    """The lookups of one kind of context: the server's own, or those of other servers."""

    def __init__(self) -> None:
        self.has_hits = False
        self.profile = NO_LOADS
        self.latest: deque[tuple[int, float]] = deque(maxlen=SAMPLE_COUNT)
        """The age bin and the hit ratio of each."""
        self._hit_ratios = [deque[float](maxlen=SAMPLE_COUNT) for _ in range(AGE_BIN_COUNT)]
        self._loads = [deque[_Load](maxlen=SAMPLE_COUNT) for _ in range(AGE_BIN_COUNT)]
        self._median_loads: list[_Load | None] = [None] * AGE_BIN_COUNT

    def has_fast_hits(self) -> bool:
        """Noise only adds delay, so it takes most of a full set of samples to show a slow tier."""
        loads: Iterable[_Load] = next(filter(None, self._loads), ())
        slow_count = sum(load.token_s >= load.recompute_token_s for load in loads)
        return self.has_hits and 2 * slow_count <= SAMPLE_COUNT

    def add_load(self, index: int, load: _Load) -> None:
        self._loads[index].append(load)
        self._median_loads[index] = _find_median_load(self._loads[index])

    def add_lookup(self, index: int, hit_ratio: float, prior_token_s: float) -> None:
        self.latest.append((index, hit_ratio))
        # Old contexts also miss in a tier that works, so the younger half decides.
        last_index = statistics.median_low([item[0] for item in self.latest])
        ratio = statistics.fmean([hit for item, hit in self.latest if item <= last_index])
        self.has_hits = ratio > (LOST_HIT_RATIO if self.has_hits else FOUND_HIT_RATIO)
        if not self.has_hits:
            self.profile = NO_LOADS
            for ratios in self._hit_ratios:
                ratios.clear()
            return
        self._hit_ratios[index].append(hit_ratio)
        means = [sum(ratios) / len(ratios) if ratios else None for ratios in self._hit_ratios]
        times_s = [load.token_s if load else None for load in self._median_loads]
        profile = LoadProfile(_fill_gaps(means, 0.0), _fill_gaps(times_s, prior_token_s))
        if _differs(profile, self.profile):
            self.profile = profile


class TierLearner:
    def __init__(self) -> None:
        self.estimate = NO_TIERS
        """It is replaced only after a change that matters to placement."""
        self._local, self._shared = _Samples(), _Samples()
        self._link_free_at = -math.inf

    def plan_lookup(
        self, context: StoredContext, start_tokens: int, end_tokens: int, now: float
    ) -> Lookup | None:
        """Predict the load of the tokens from `start_tokens` to `end_tokens`, if they matter."""
        token_count = end_tokens - start_tokens
        if token_count < max(MIN_LOOKUP_TOKENS, MIN_LOOKUP_SHARE * end_tokens):
            return None
        loaded_tokens, load_s = self.estimate.predict_load(
            token_count, context.age_s, is_local=context.is_local
        )
        loaded_at = max(now, self._link_free_at) + load_s if loaded_tokens else now
        has_idle_link = self._link_free_at <= now
        return Lookup(context, start_tokens, token_count, loaded_tokens, loaded_at, has_idle_link)

    def start_lookup(self, lookup: Lookup) -> None:
        self._link_free_at = max(self._link_free_at, lookup.loaded_at)

    def record_lookup(
        self, lookup: Lookup, cached_tokens: int | None, prompt_tokens: int, model: CostModel
    ) -> tuple[int | None, float]:
        """Learn from a complete request, for which the server can have reported `cached_tokens`.

        Return those or else an estimate, and the time of the load, which is infinite if unknown.
        """

        def predict_prefill_s(loaded_tokens: int) -> float:
            position = lookup.start_tokens + loaded_tokens
            return model.compute_prefill_ps(position, prompt_tokens - position) / PS_PER_S

        (excess_s, error_s), token_count = lookup.delay, lookup.token_count
        expected_s, miss_s = predict_prefill_s(lookup.loaded_tokens), predict_prefill_s(0)
        recompute_s = miss_s - predict_prefill_s(token_count)
        if cached_tokens is not None:
            loaded_tokens = min(max(cached_tokens - lookup.start_tokens, 0), token_count)
        elif 4 * error_s < recompute_s:
            is_hit = expected_s + excess_s < miss_s - recompute_s / 2
            loaded_tokens = token_count if is_hit else 0
            cached_tokens = lookup.start_tokens + loaded_tokens
        else:
            return None, math.inf
        samples = self._local if lookup.context.is_local else self._shared
        index, recompute_token_s = find_age_bin(lookup.context.age_s), recompute_s / token_count
        prefill_s = predict_prefill_s(loaded_tokens)
        error_s += PREDICTION_ERROR * prefill_s
        if lookup.has_idle_link and 2 * error_s < loaded_tokens * recompute_token_s:
            token_s = max(expected_s + excess_s - prefill_s, 0.0) / loaded_tokens
            samples.add_load(index, _Load(token_s, recompute_token_s, loaded_tokens / error_s))
        samples.add_lookup(index, loaded_tokens / token_count, PRIOR_LOAD_RATIO * recompute_token_s)
        self._update_estimate()
        return cached_tokens, loaded_tokens * samples.profile.token_s[index]

    def _update_estimate(self) -> None:
        shared = self._shared
        local = self._local if self._local.has_hits else shared  # A store holds its own too.
        estimate = TierEstimate(
            has_local_tier=local.has_fast_hits(),
            is_shared=shared.has_fast_hits(),
            shared_sample_count=1 << len(shared.latest).bit_length() >> 1,
            local=local.profile,
            shared=shared.profile,
        )
        if estimate != self.estimate:
            self.estimate = estimate
