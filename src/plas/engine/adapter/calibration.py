"""Fits a server's cost model to the times at which its tokens arrive.

A sample is an interval with a known number of steps, its duration, and the work of all requests in
it. A ridge regression then gives a factor for each of five terms of the initial cost model.
"""

import math
from collections import deque
from collections.abc import Iterable

import msgspec
import numpy as np

from plas.protocol.cost_model import MAX_STEP_TOKENS, PS_PER_S, CostModel
from plas.protocol.engines import EngineSpec

MAX_SAMPLE_COUNT = 256
WARMUP_SAMPLE_COUNT = 8
"""The first samples are shorter and each causes a fit. Later, a fit follows this many."""
SAMPLE_INTERVAL_S = 2.0
PREFILLING_INTERVAL_RATIO = 8
"""The progress of a prefill is unknown, so a sample that ends during one is this much longer."""
RIDGE_WEIGHT = 0.01
MIN_FACTOR_SHARE = 0.25
"""No term falls below this share of its prior, because noise can make a small term negative."""
CHANGE_RATIO = 4.0
"""Earlier samples are dropped after two in a row that miss their prediction by this factor."""
MIN_ERROR_S = 0.1
"""A smaller miss can be the latency of the network or of a chunk."""
PUBLISHED_CHANGE = 0.05
SAMPLE_ERROR = 2.0
"""After n samples, the server can be `1 + SAMPLE_ERROR / sqrt(n)` times faster than the fit."""
IDLE_INTERVAL_S = 30.0
"""While a server is idle, that error doubles at this interval. Otherwise a server that was slow
once would get no calls, and so no new samples."""
MAX_ERROR = 4096.0
"""Beyond this error, the server counts as unmeasured."""
PREDICTION_ERROR = 0.05
"""The relative error of a predicted duration."""

Terms = tuple[float, float, float, float, float]
"""The seconds of each term of `CostModel`, in its order, at the initial speed."""
TERM_COUNT = 5


class Mark(msgspec.Struct, gc=False):
    """The time at which a request had `output_tokens`, and the server's total work by then."""

    time: float
    output_tokens: int
    prefill_tokens: float
    attention_pairs: float
    sequence_s: float
    context_token_s: float


class _Sample(msgspec.Struct, gc=False):
    terms: list[float]
    duration_s: float
    ended_at: float


def _count_attention_pairs(cached_tokens: int, new_tokens: int) -> float:
    return new_tokens * (cached_tokens + new_tokens / 2)


class Calibration:
    """Durations are model seconds, and the constants of this module are wall seconds."""

    timing_model: CostModel
    """The fit, in seconds of the server."""
    cost_model: CostModel
    """The fit times `speed`, which gives the observed traffic its service in the initial model."""

    def __init__(self, spec: EngineSpec, time_scale: float) -> None:
        self.speed = spec.speed
        self.sequence_s = self.context_token_s = 0.0
        """Integrals over time of the decoding requests and of their prompts. The caller adds."""
        self.next_sample_at = 0.0
        self._initial_model, self._initial_speed = spec.cost_model, spec.speed
        self._time_scale = time_scale
        self._prefill_tokens = self._attention_pairs = 0.0
        self._samples: deque[_Sample] = deque(maxlen=MAX_SAMPLE_COUNT)
        self._factors = [1.0] * TERM_COUNT
        self._error = math.inf
        self._unfitted_count = self._outlier_count = 0
        self._next_prefill_sample_at = self._updated_at = 0.0
        self._build_models()

    def predict_prefill_s(self, cached_tokens: int, new_tokens: int) -> float:
        return self.timing_model.compute_prefill_ps(cached_tokens, new_tokens) / PS_PER_S

    def build_mark(self, output_tokens: int, now: float) -> Mark:
        prefill = self._prefill_tokens, self._attention_pairs
        return Mark(now, output_tokens, *prefill, self.sequence_s, self.context_token_s)

    def record_prefill(self, cached_tokens: int, new_tokens: int, share: float) -> None:
        """Count that `share` of a prefill as done."""
        self._prefill_tokens += share * new_tokens
        self._attention_pairs += share * _count_attention_pairs(cached_tokens, new_tokens)

    def correct_prefill(
        self,
        predicted_tokens: int,
        cached_tokens: int,
        period: tuple[float, float],
        open_marks: Iterable[Mark],
    ) -> None:
        """A prefill during `period` has followed `cached_tokens` instead of `predicted_tokens`."""
        token_count = predicted_tokens - cached_tokens
        pair_count = _count_attention_pairs(cached_tokens, token_count)
        terms = self._compute_terms(0, token_count, pair_count, 0, 0)
        if abs(self._predict_s(terms)) < MIN_ERROR_S * self._time_scale:
            return

        def compute_share_after(time: float) -> float:
            start, end = period
            return 0.0 if time >= end else 1.0 if time <= start else (end - time) / (end - start)

        for mark in open_marks:
            mark.prefill_tokens -= compute_share_after(mark.time) * token_count
            mark.attention_pairs -= compute_share_after(mark.time) * pair_count
        for sample in self._samples:
            share = compute_share_after(sample.ended_at - sample.duration_s)
            if share := share - compute_share_after(sample.ended_at):
                pairs = zip(sample.terms, terms, strict=True)
                sample.terms = [max(old + share * change, 0.0) for old, change in pairs]
                self._unfitted_count = WARMUP_SAMPLE_COUNT

    def sample_prefill(
        self,
        *,
        cached_tokens: int,
        new_tokens: int,
        output_tokens: int,
        batch_size: int,
        batch_tokens: int,
        duration_s: float,
        now: float,
    ) -> None:
        """Add the time to the first `output_tokens` of the only request that was prefilling.

        `batch_size` other requests, with `batch_tokens` of context, were decoding.
        """
        if now < self._next_prefill_sample_at:
            return
        self._next_prefill_sample_at = now + self._get_interval_s()
        # On average, half of a step that was under way comes first.
        step_count = new_tokens // MAX_STEP_TOKENS + output_tokens + (0.5 if batch_size else 0)
        terms = self._compute_terms(
            step_count,
            new_tokens,
            _count_attention_pairs(cached_tokens, new_tokens),
            step_count * batch_size + output_tokens - 1,
            step_count * batch_tokens + (output_tokens - 1) * (cached_tokens + new_tokens),
        )
        self._add_sample(terms, duration_s, now)

    def sample_decode(self, start: Mark, output_tokens: int, now: float, prefill_s: float) -> Mark:
        """Add the interval from `start` if it is long enough, and return the next start.

        `prefill_s` is the predicted time of a prefill that is partly done, or 0.
        """
        interval_s = self._get_interval_s()
        if prefill_s:
            interval_s = PREFILLING_INTERVAL_RATIO * max(interval_s, prefill_s)
        if now - start.time < interval_s:
            return start
        return self.sample_interval(start, output_tokens, now)

    def sample_interval(self, start: Mark, output_tokens: int, now: float) -> Mark:
        """Add the interval from `start`, with one step for each new token, and return its end."""
        end, duration_s = self.build_mark(output_tokens, now), now - start.time
        step_count = end.output_tokens - start.output_tokens
        if duration_s > 0 and step_count > 0:
            self._add_sample(self._compute_interval_terms(start, step_count, now), duration_s, now)
            self.next_sample_at = now + self._get_interval_s()
        return end

    def predict_interval_s(self, start: Mark, step_count: float, now: float) -> tuple[float, float]:
        """Return the time that the work since `start` should have taken, and that of prefills."""
        terms = self._compute_interval_terms(start, step_count, now)
        return self._predict_s(terms), terms[1] * self._factors[1] + terms[2] * self._factors[2]

    def record_idleness(self, now: float) -> None:
        if now - self._updated_at >= IDLE_INTERVAL_S * self._time_scale:
            self._updated_at = now
            self._error = 2 * self._error if self._error < MAX_ERROR else math.inf
            for _ in range(len(self._samples) - len(self._samples) // 4):
                self._samples.popleft()

    def restart_from_step(self, step_s: float, now: float) -> None:
        """Replace all samples by one of full weight, in which `step_s` is mostly step overhead."""
        duration_s = SAMPLE_INTERVAL_S * self._time_scale
        step_count = duration_s / step_s
        self._samples.clear()
        self._add_sample(self._compute_terms(step_count, 0, 0, step_count, 0), duration_s, now)

    def get_confidence(self) -> float:
        """Return `EngineSpec.confidence`."""
        return 1 / (1 + self._error)

    def _get_interval_s(self) -> float:
        share = min(1.0, (len(self._samples) + 1) / WARMUP_SAMPLE_COUNT)
        return share * SAMPLE_INTERVAL_S * self._time_scale

    def _predict_s(self, terms: Terms) -> float:
        return sum(term * factor for term, factor in zip(terms, self._factors, strict=True))

    def _compute_interval_terms(self, start: Mark, step_count: float, now: float) -> Terms:
        steps_per_s = step_count / (now - start.time) if now > start.time else 0.0
        return self._compute_terms(
            step_count,
            self._prefill_tokens - start.prefill_tokens,
            self._attention_pairs - start.attention_pairs,
            steps_per_s * (self.sequence_s - start.sequence_s),
            steps_per_s * (self.context_token_s - start.context_token_s),
        )

    def _compute_terms(
        self,
        step_count: float,
        prefill_tokens: float,
        attention_pairs: float,
        decode_tokens: float,
        context_tokens: float,
    ) -> Terms:
        model, ps_per_s = self._initial_model, PS_PER_S * self._initial_speed
        return (
            step_count * model.step_overhead_s / self._initial_speed,
            prefill_tokens * model.prefill_token_ps / ps_per_s,
            attention_pairs * model.prefill_attention_ps / ps_per_s,
            decode_tokens * model.decode_sequence_ps / ps_per_s,
            context_tokens * model.decode_context_ps / ps_per_s,
        )

    def _add_sample(self, terms: Terms, duration_s: float, now: float) -> None:
        if duration_s <= 0:
            return
        shorter_s, longer_s = sorted((self._predict_s(terms), duration_s))
        if longer_s > MIN_ERROR_S * self._time_scale:
            is_outlier = longer_s > CHANGE_RATIO * shorter_s
            self._outlier_count = self._outlier_count + 1 if is_outlier else 0
        if self._outlier_count > 1:
            self._samples.clear()
            self._outlier_count = 0
        self._samples.append(_Sample(list(terms), duration_s, now))
        # Rounding the count to a power of two keeps most samples from changing the spec.
        self._error = SAMPLE_ERROR / math.sqrt(1 << (len(self._samples).bit_length() - 1))
        self._updated_at = now
        self._unfitted_count += 1
        if len(self._samples) <= WARMUP_SAMPLE_COUNT or self._unfitted_count >= WARMUP_SAMPLE_COUNT:
            self._unfitted_count = 0
            self._fit_samples()

    def _fit_samples(self) -> None:
        samples = np.array([(*sample.terms, sample.duration_s) for sample in self._samples])
        # Long samples count by their relative error, and short ones by their absolute error.
        samples /= np.maximum(samples[:, -1:], SAMPLE_INTERVAL_S * self._time_scale)
        terms, durations = samples[:, :-1], samples[:, -1]
        totals = terms.sum(axis=0)
        if not totals.sum():
            return
        ratio = durations.sum() / totals.sum()
        # A slow step is no evidence of slow work, and assuming that would reject programs.
        prior = min(ratio, 1.0)
        # Fast work is little evidence of a short step, so that term stays free to move.
        scales = np.array([max(ratio, 1.0), *[ratio] * (TERM_COUNT - 1)])
        residuals = durations - prior * terms.sum(axis=1)
        factors = prior + np.linalg.solve(
            terms.T @ terms + np.diag(RIDGE_WEIGHT / scales**2), terms.T @ residuals
        )
        factors = np.maximum(factors, MIN_FACTOR_SHARE * prior)
        if np.abs(factors / self._factors - 1).max() < PUBLISHED_CHANGE:
            return
        self._factors = factors.tolist()
        if work_total := totals[1:].sum():  # The sample of a fully cached prompt has only a step.
            self.speed = self._initial_speed / float(factors[1:] @ totals[1:] / work_total)
        self._build_models()

    def _build_models(self) -> None:
        self.cost_model = self._scale_initial_model(self.speed / self._initial_speed)
        self.timing_model = self._scale_initial_model(1 / self._initial_speed)

    def _scale_initial_model(self, scale: float) -> CostModel:
        overhead, prefill, attention, sequence, context = (scale * item for item in self._factors)
        model = self._initial_model
        return CostModel(
            step_overhead_s=overhead * model.step_overhead_s,
            prefill_token_ps=max(1, round(prefill * model.prefill_token_ps)),
            prefill_attention_ps=round(attention * model.prefill_attention_ps),
            decode_sequence_ps=max(1, round(sequence * model.decode_sequence_ps)),
            decode_context_ps=round(context * model.decode_context_ps),
        )
