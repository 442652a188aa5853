"""The requests that a server holds, and what their chunks show of its capacity and its health.

An opaque request shows no token before it ends, so the cost model predicts its progress.
"""

import math
from bisect import insort
from collections.abc import Collection
from operator import attrgetter

import msgspec

from plas.engine.adapter.attempt import Attempt
from plas.engine.adapter.cache_model import CacheModel
from plas.engine.adapter.calibration import CHANGE_RATIO, PREDICTION_ERROR, Calibration, Mark
from plas.engine.adapter.overflows import CacheOverflows
from plas.engine.adapter.server_info import ServerInfo
from plas.engine.adapter.slots import SlotLimit
from plas.engine.adapter.step_timer import StepTimer
from plas.engine.adapter.tier_learner import Delay, Lookup
from plas.engine.simulated.prefix_cache import Node
from plas.protocol.cost_model import MAX_STEP_TOKENS, PS_PER_S
from plas.protocol.engines import EngineSpec
from plas.protocol.priority import BATCH, EXCESS

PREFILL_MARGIN = 4.0
"""A prefill can take this many times its predicted duration before it counts as a wait."""
SGLANG_REPORT_STEP_COUNT = 15
"""By default, SGLang updates its load report only after this many decode steps."""
OUTPUT_UPDATE_INTERVAL_S = 2.0
MAX_EXACT_BOUND_COUNT = 16
MAX_BOUND_AGE_S = 0.25
"""With more requests, their cache bound has outputs of up to this age, which its margin covers."""
MAX_LOAD_SHARE = 0.05
"""The duration of a request calibrates the cost model only if a load takes less of it."""
MEASURED_STEP_MAX_AGE_S = 30.0
MIN_MEASURED_STEP_SHARE = 0.5
"""A time between tokens confirms the predicted step if it is at least this share of that."""


class OpenRequest(msgspec.Struct, eq=False, gc=False):
    attempt: Attempt
    node: Node
    prompt_tokens: int
    cached_tokens: int
    """Estimates of the server's counts."""
    max_prompt_tokens: int
    """The server's count if `is_counted`."""
    first_overflow: int
    """`CacheOverflows.count_all` at `sent_at`."""
    shared_tokens: int
    """The leading part of `Dispatch.prompt_tokens` that earlier requests have brought."""
    lookup: Lookup | None
    loaded_at: float
    """The predicted end of its load, or `sent_at`."""
    miss_s: float
    """How much later than predicted the first token comes if no cache or tier has the context.

    A chat template can change a history, and a server can evict a context at any time."""
    sent_at: float
    earlier_prefill_s: float
    """`OpenRequests.total_prefill_s` at `sent_at`."""
    is_first_prefill: bool
    """No other request was waiting for its first token when this one was sent."""
    is_opaque: bool
    mark: Mark
    """The start of the next sample: the latest one's end, the first token or `sent_at`."""
    prefill_started_at: float = math.inf
    first_token_at: float = math.inf
    """The period in which its prefill counts: predicted if it is opaque, else the first token."""
    prefilled_share: float = 0.0
    first_step: float | None = None
    """The predicted count of the server's decode steps at the first token, or None before it."""
    output_tokens: int = 0
    """A recent count or prediction."""
    confirmed_at: float = -math.inf
    """The latest time at which the server's metrics showed tokens and counted this request."""
    running_at: float = -math.inf
    """The latest time at which they showed all requests running, and this one within its limit."""
    reported_step_count: float = 0.0
    """The decode steps that they have shown at such times."""
    confirmed_step_count: float = 0.0
    """The part without a queue and after the first such time, so that none precedes its start."""
    unread_at: float = -math.inf
    """The latest time at which its response waited for the host. Its timeouts count from then."""
    is_counted: bool = False
    max_output_tokens: int = 0
    """With `max_prompt_tokens`, its part of `bound_context_tokens`."""
    step_timer: StepTimer | None = None
    """Set at the first output of an opaque request."""

    @property
    def received_at(self) -> float:
        """The time of the latest token, or `sent_at`."""
        return max(self.sent_at, self.attempt.clock.progressed_at)

    def can_be_prefilling(self, now: float) -> bool:
        if self.is_opaque:
            predicted_s = self.first_token_at + self.miss_s - self.sent_at
            return now - self.sent_at < PREFILL_MARGIN * predicted_s
        return self.first_step is None

    def can_be_loading(self, now: float) -> bool:
        is_recent = now - self.sent_at < PREFILL_MARGIN * (self.loaded_at - self.sent_at)
        return is_recent and self.can_be_prefilling(now)


class OpenRequests:
    def __init__(self, spec: EngineSpec, info: ServerInfo, time_scale: float) -> None:
        self.by_attempt: dict[int, OpenRequest] = {}
        self.prefilling: dict[int, OpenRequest] = {}
        """The part of `by_attempt` that has no token yet."""
        self.spare: dict[int, OpenRequest] = {}
        """The part of `by_attempt` in the batch and excess classes, promoted or not."""
        self.slots = SlotLimit(spec.max_num_seqs, info.max_num_seqs, time_scale)
        self.info = info
        self.model = info.model
        self.latest_variant = ""
        """That of the request that was sent last."""
        self.cache_tokens = spec.cache_tokens
        self.cache = CacheModel(spec.cache_tokens)
        self.calibration = Calibration(spec, time_scale)
        self.received_at = -math.inf
        """The time of the latest token of any request."""
        self.block_stored_at = -math.inf
        """The time of the latest KV event that shows work."""
        self.canary_sent_at = -math.inf
        """When the latest canary that has got tokens was sent."""
        self.canary_queued_at = -math.inf
        """When the latest canary was sent that timed out while other requests got tokens."""
        self.queued_count = 0
        """The requests that the server's load reports show to be waiting because it is full."""
        self.ended_at = -math.inf
        """The latest end of a request."""
        self.busy_at = -math.inf
        """When the server's metrics last showed a running request, or omitted a canary."""
        self.polled_at = -math.inf
        """The latest time at which the server has reported its load."""
        self.reported_running_count: int | None = None
        """The result of the latest poll, or None if that has failed."""
        self.needs_step_time = False
        """Requests can move to a faster engine once a canary has measured a step."""
        self._measured_step_s, self._step_measured_at = 0.0, -math.inf
        self._context_tokens = 0
        """The sum of the requests' `prompt_tokens` and `output_tokens`."""
        self._bound_tokens, self._bounded_at = 0, -math.inf
        self.overflows = CacheOverflows()
        self.total_prefill_s = 0.0
        """The predicted time of all prefills that the server has completed."""
        self._decoding_tokens = 0
        self._step_count = self._updated_at = self._next_output_update_at = 0.0
        self._predicted: list[OpenRequest] = []
        """The opaque part of `prefilling`, in the order of `first_token_at`."""
        self._last_sent_id: int | None = None
        self.time_scale = time_scale
        self._concurrent_at = self._prefilled_at = -math.inf
        self.silence_started_at: float | None = None
        self._worked_at = -math.inf
        self.report_step_count = SGLANG_REPORT_STEP_COUNT if info.kind == "sglang" else 0

    def count_decoding(self) -> int:
        return len(self.by_attempt) - len(self.prefilling)

    def has_free_slot(self) -> bool:
        return len(self.by_attempt) < self.slots.count

    def add_request(self, attempt: Attempt, now: float, *, is_opaque: bool) -> None:
        self.update_predictions(now)
        dispatch, ratio = attempt.dispatch, self.cache.token_ratio
        prompt_tokens, cached_tokens, pinned_tokens, lookup = self.cache.match_prompt(dispatch, now)
        if lookup is not None:
            self.cache.tiers.start_lookup(lookup)
        request = OpenRequest(
            attempt=attempt,
            node=self.cache.pin_prompt(dispatch),
            prompt_tokens=prompt_tokens,
            cached_tokens=min(cached_tokens, prompt_tokens - 1),
            max_prompt_tokens=attempt.bound_prompt_tokens(self.model),
            first_overflow=self.overflows.count_all(),
            shared_tokens=round(max(cached_tokens, pinned_tokens) / ratio),
            lookup=lookup,
            loaded_at=now if lookup is None else lookup.loaded_at,
            miss_s=self.calibration.predict_prefill_s(0, cached_tokens),
            sent_at=now,
            earlier_prefill_s=self.total_prefill_s,
            is_first_prefill=not self.prefilling,
            is_opaque=is_opaque,
            mark=self.calibration.build_mark(0, now),
        )
        attempt.cached_share = request.cached_tokens / prompt_tokens
        if is_opaque:
            earlier = (item for item in self._predicted if item.loaded_at <= request.loaded_at)
            started_at = max([request.loaded_at, *(item.first_token_at for item in earlier)])
            request.prefill_started_at = started_at
            request.first_token_at = started_at + self.predict_prefill_s(request)
            insort(self._predicted, request, key=attrgetter("first_token_at"))
        self.by_attempt[dispatch.attempt_id] = self.prefilling[dispatch.attempt_id] = request
        if dispatch.priority.get_class() in (EXCESS, BATCH):
            self.spare[dispatch.attempt_id] = request
        self._context_tokens += prompt_tokens
        self._bound_tokens += request.max_prompt_tokens
        self._last_sent_id, self.latest_variant = dispatch.attempt_id, dispatch.variant
        if self.silence_started_at is None:
            self.silence_started_at = now

    def record_tokens(self, request: OpenRequest, now: float) -> None:
        """Record new tokens, or the first ones that a parser withholds, before their attempt."""
        self.received_at = self.silence_started_at = now
        if request.is_opaque:
            timer = request.step_timer = request.step_timer or StepTimer(self.time_scale)
            if step_s := timer.record_output(request.attempt.output.completion, now):
                self._apply_slow_step(step_s, now)
            return
        calibration = self.calibration
        if request.first_step is not None and now < calibration.next_sample_at:
            return
        output_tokens = request.attempt.output.completion.token_count
        if request.first_step is None:
            self._record_first_tokens(request, max(output_tokens, 1), now)
        else:
            self.update_predictions(now)
            follows_prefill = request.received_at <= self._prefilled_at
            oldest = None if follows_prefill else next(iter(self.prefilling.values()), None)
            prefill_s = 0.0 if oldest is None else self.predict_prefill_s(oldest)
            start = request.mark
            request.mark = calibration.sample_decode(start, output_tokens, now, prefill_s)
            step_count = request.mark.output_tokens - start.output_tokens
            # Without the server's own count, a chunk can follow any number of hidden tokens.
            if step_count > 0 and request.attempt.output.completion.usage is not None:
                self._store_step_time((now - start.time) / step_count, now)

    def record_completion(self, request: OpenRequest, now: float) -> None:
        """Learn from the usage, and take the only sample of an opaque request: its duration."""
        step_count = (request.prompt_tokens - request.cached_tokens) // MAX_STEP_TOKENS
        step_count += request.attempt.output.completion.token_count
        if request.is_opaque:
            self.update_predictions(now)
            if request.first_step is None:
                self._start_decoding(request)
            self._measure_delay(request, step_count, now)
        load_s = self._record_usage(request, now)
        is_precise = abs(load_s) <= MAX_LOAD_SHARE * (now - request.sent_at)
        if request.is_opaque and is_precise and now >= self.calibration.next_sample_at:
            request.mark.time += load_s
            self.calibration.sample_interval(request.mark, step_count, now)

    def record_step_time(self, step_s: float, now: float) -> None:
        """Record the duration of a step that can have included a chunk of a recent prompt."""
        self._store_step_time(step_s, now)
        self._apply_slow_step(step_s, now)

    def _apply_slow_step(self, step_s: float, now: float) -> None:
        if step_s <= CHANGE_RATIO * self.predict_decode_step_s():
            return  # This spares the pass over the requests.
        prompt_sizes = [
            request.prompt_tokens
            for request in self.by_attempt.values()
            if request.can_be_prefilling(now)
        ]
        prefill_s = self.calibration.predict_prefill_s(
            max(prompt_sizes, default=0), min(sum(prompt_sizes), MAX_STEP_TOKENS)
        )
        if step_s > CHANGE_RATIO * (self.predict_decode_step_s() + prefill_s):
            self.update_predictions(now)
            self.calibration.restart_from_step(step_s, now)

    def confirm_predicted_step(self, now: float) -> bool:
        """Return whether tokens show steps as long as predicted. Request a canary if none is timed.

        The fit also has the durations of whole requests, which include any wait of a request for
        its own grammar, media or adapter.
        """
        if now - self._step_measured_at > MEASURED_STEP_MAX_AGE_S * self.time_scale:
            self.needs_step_time = True
            return False
        return self._measured_step_s >= MIN_MEASURED_STEP_SHARE * self.predict_decode_step_s()

    def update_predictions(self, now: float) -> None:
        """Start the decodes of opaque requests that are due, and integrate the load up to `now`."""
        while self._predicted:
            request = self._predicted[0]
            if request.first_token_at > now:
                if (elapsed_s := now - request.prefill_started_at) > 0:
                    duration_s = request.first_token_at - request.prefill_started_at
                    self._record_prefill(request, elapsed_s / duration_s)
                break
            self._integrate_load(request.first_token_at)
            self._start_decoding(request)
        self._integrate_load(now)
        if now >= self._next_output_update_at:
            self._next_output_update_at = now + OUTPUT_UPDATE_INTERVAL_S * self.time_scale
            self._update_outputs()

    def get_progress(self, request: OpenRequest) -> tuple[int, float]:
        """Return the output tokens of a decoding request, and the time at which it had them."""
        progressed_at = self._updated_at if request.is_opaque else request.received_at
        return self._count_output_tokens(request), progressed_at

    def _count_output_tokens(self, request: OpenRequest) -> int:
        assert request.first_step is not None
        if request.is_opaque:
            return 1 + int(self._step_count - request.first_step)
        return request.attempt.count_decode_tokens()

    def count_confirmed_tokens(self, request: OpenRequest) -> int:
        """Return the output of an opaque request that both load reports and its age show."""
        if not request.is_opaque or request.first_step is None:
            return 0
        return min(int(request.confirmed_step_count), self._count_output_tokens(request))

    def estimate_first_token_time(self, request: OpenRequest, now: float) -> float:
        """Count back from the end of an opaque request, by the mean predicted step of its life."""
        self.update_predictions(now)
        step_s = self.predict_decode_step_s()
        if request.first_step is not None and (steps := self._step_count - request.first_step) > 1:
            step_s = (now - request.first_token_at) / steps
        return max(request.sent_at, now - request.attempt.output.completion.token_count * step_s)

    def bound_context_tokens(self, now: float) -> int:
        """Return the most cache tokens that the requests can hold, if they share none."""
        is_recent = now - self._bounded_at < MAX_BOUND_AGE_S * self.time_scale
        if is_recent and len(self.by_attempt) > MAX_EXACT_BOUND_COUNT:
            return self._bound_tokens
        self.update_predictions(now)
        self._bounded_at = now
        for request in self.by_attempt.values():
            if not request.is_counted:
                self.apply_prompt_count(request)
            if request.first_step is not None:
                output_tokens = int(PREFILL_MARGIN * self._count_output_tokens(request))
                output_tokens = min(output_tokens, request.attempt.count_max_output_tokens())
                self._bound_tokens += output_tokens - request.max_output_tokens
                request.max_output_tokens = output_tokens
        return self._bound_tokens

    def apply_prompt_count(self, request: OpenRequest) -> None:
        """Replace the bound of the prompt by the server's count, also in past overflows."""
        if (usage := request.attempt.output.completion.usage) and usage.prompt_tokens:
            if excess_tokens := request.max_prompt_tokens - usage.prompt_tokens:
                self.overflows.subtract_tokens(request.first_overflow, excess_tokens)
                self._bound_tokens -= excess_tokens
            request.max_prompt_tokens, request.is_counted = usage.prompt_tokens, True

    def remove_request(self, request: OpenRequest, output_segment: bytes, now: float) -> None:
        """`output_segment` is empty unless the output is complete."""
        dispatch = request.attempt.dispatch
        self.update_predictions(now)
        del self.by_attempt[dispatch.attempt_id]
        self.spare.pop(dispatch.attempt_id, None)
        context_tokens = request.prompt_tokens + request.output_tokens
        if self.prefilling.pop(dispatch.attempt_id, None) is None:
            self._decoding_tokens -= context_tokens
        elif request.is_opaque:
            self._predicted.remove(request)
        self._context_tokens -= context_tokens
        self._bound_tokens -= request.max_prompt_tokens + request.max_output_tokens
        self.cache.output_tokens -= request.output_tokens
        self.cache.unpin_prompt(dispatch, request.node, output_segment, now)
        self.ended_at = now
        if self.by_attempt:
            self._concurrent_at = now
        else:
            self.silence_started_at = None

    def had_concurrency(self, now: float) -> bool:
        """Return whether the request that has just ended ran beside another in its last second."""
        return now - self._concurrent_at < self.time_scale

    def record_work(self, worked_at: float) -> None:
        """A canary or a report of load has shown work, which opaque requests hide."""
        self._worked_at = max(self._worked_at, worked_at)
        if self.silence_started_at is not None:
            self.silence_started_at = max(self.silence_started_at, worked_at)

    def has_worked_since(self, started_at: float) -> bool:
        return max(self.received_at, self._worked_at, self.block_stored_at) >= started_at

    def confirm_requests(self, now: float, missing_ids: Collection[int] = ()) -> None:
        for attempt_id, request in self.by_attempt.items():
            if attempt_id not in missing_ids:
                request.confirmed_at = now

    def confirm_running(self, step_count: float, now: float, *, has_queue: bool) -> None:
        """Another client's request can be counted for a hung one, so its output limit applies.

        With `has_queue`, it can also be counted for one that waits.
        """
        for request in self.by_attempt.values():
            request.reported_step_count += step_count
            if request.reported_step_count <= request.attempt.count_max_output_tokens():
                if not has_queue:
                    request.attempt.dequeued_at = now
                    is_whole_interval = request.running_at > -math.inf
                    request.confirmed_step_count += step_count if is_whole_interval else 0
                request.running_at = now

    def bound_output_s(self, attempts: Collection[Attempt]) -> float:
        """Return the duration of the longest output of `attempts`, if all slots have such a one."""
        output_tokens = max(attempt.count_max_output_tokens() for attempt in attempts)
        context_tokens = output_tokens + max(item.dispatch.prompt_tokens for item in attempts)
        model, batch_size = self.calibration.timing_model, len(self.by_attempt)
        decode_ps = batch_size * model.compute_decode_ps(context_tokens, 1)
        return output_tokens * (model.step_overhead_s + decode_ps / PS_PER_S)

    def predict_decode_step_s(self) -> float:
        """Return the duration of a step that decodes all open requests and prefills nothing."""
        model = self.calibration.timing_model
        decode_ps = model.compute_decode_ps(self._context_tokens, 1, len(self.by_attempt))
        return model.step_overhead_s + decode_ps / PS_PER_S

    def predict_prefill_s(self, request: OpenRequest) -> float:
        cached_tokens = request.cached_tokens
        return self.calibration.predict_prefill_s(
            cached_tokens, request.prompt_tokens - cached_tokens
        )

    def _store_step_time(self, step_s: float, now: float) -> None:
        self._measured_step_s, self._step_measured_at = step_s, now
        self.needs_step_time = False

    def _update_outputs(self) -> None:
        """Add the outputs so far to the contexts. One can grow to many times its prompt."""
        new_tokens = 0
        for request in self.by_attempt.values():
            if request.first_step is not None:
                max_tokens = request.attempt.count_max_output_tokens()
                output_tokens = min(self._count_output_tokens(request), max_tokens)
                new_tokens += output_tokens - request.output_tokens
                request.output_tokens = output_tokens
        self._context_tokens += new_tokens
        self._decoding_tokens += new_tokens
        self.cache.output_tokens += new_tokens

    def _integrate_load(self, now: float) -> None:
        if (duration_s := now - self._updated_at) <= 0:
            return
        self._updated_at = now
        self.calibration.sequence_s += duration_s * self.count_decoding()
        self.calibration.context_token_s += duration_s * self._decoding_tokens
        if self.by_attempt and not self.prefilling:  # A prefill takes few steps, and long ones.
            self._step_count += duration_s / self.predict_decode_step_s()

    def _record_first_tokens(self, request: OpenRequest, output_tokens: int, now: float) -> None:
        self.update_predictions(now)
        calibration, new_tokens = self.calibration, request.prompt_tokens - request.cached_tokens
        is_last_sent = self._last_sent_id == request.attempt.dispatch.attempt_id
        is_only_prefill = request.is_first_prefill and is_last_sent
        # A request that is sent into the last slots can have waited inside the server.
        can_have_waited = 2 * self.count_decoding() > self.slots.count
        if is_only_prefill and not can_have_waited and request.lookup is None:
            calibration.sample_prefill(
                cached_tokens=request.cached_tokens,
                new_tokens=new_tokens,
                output_tokens=output_tokens,
                batch_size=self.count_decoding(),
                batch_tokens=self._context_tokens - request.prompt_tokens,
                duration_s=now - request.sent_at,
                now=now,
            )
        self._start_decoding(request)
        self._measure_delay(request, output_tokens + new_tokens // MAX_STEP_TOKENS, now)
        self._prefilled_at = request.prefill_started_at = request.first_token_at = now
        request.mark = calibration.build_mark(output_tokens, now)
        self.slots.increase(self.count_decoding(), now)

    def _measure_delay(self, request: OpenRequest, step_count: int, now: float) -> None:
        """Compare the time since a request with a lookup was sent with the work done since."""
        if request.lookup is None:
            return
        predicted_s, prefill_s = self.calibration.predict_interval_s(request.mark, step_count, now)
        # Another prefill can have run during the load, or be partly done.
        other_s = prefill_s - self.predict_prefill_s(request)
        other_s = abs(other_s) + sum(map(self.predict_prefill_s, self.prefilling.values()))
        error_s = self.predict_decode_step_s() + PREDICTION_ERROR * (predicted_s - prefill_s)
        request.lookup.delay = Delay(now - request.sent_at - predicted_s, error_s + other_s)

    def _record_usage(self, request: OpenRequest, now: float) -> float:
        """Correct what was assumed of a complete request's cache. Return the time of its load."""
        usage, load_s = request.attempt.output.completion.usage, 0.0
        cached_tokens = usage.get_cached_tokens() if usage and usage.prompt_tokens else None
        if usage is not None and cached_tokens is not None:
            cached_tokens = cached_tokens * request.prompt_tokens // usage.prompt_tokens
        if request.lookup is not None:
            cached_tokens, load_s = self.cache.tiers.record_lookup(
                request.lookup, cached_tokens, request.prompt_tokens, self.calibration.timing_model
            )
        if cached_tokens is not None and request.first_step is not None:
            started_at, ended_at = request.prefill_started_at, request.first_token_at
            if request.is_opaque:
                new_tokens = request.prompt_tokens - cached_tokens
                prefill_s = self.calibration.predict_prefill_s(cached_tokens, new_tokens)
                ended_at = min(max(ended_at, started_at + prefill_s), now)
            marks = (item.mark for item in self.by_attempt.values())
            period = started_at, ended_at
            self.calibration.correct_prefill(request.cached_tokens, cached_tokens, period, marks)
        return load_s

    def _record_prefill(self, request: OpenRequest, share: float) -> None:
        """A long prefill counts as it advances, because it spans other requests' samples."""
        new_tokens = request.prompt_tokens - request.cached_tokens
        new_share = share - request.prefilled_share
        self.calibration.record_prefill(request.cached_tokens, new_tokens, new_share)
        request.prefilled_share = share

    def _start_decoding(self, request: OpenRequest) -> None:
        del self.prefilling[request.attempt.dispatch.attempt_id]
        if request.is_opaque:
            self._predicted.remove(request)
        self.total_prefill_s += self.predict_prefill_s(request)
        self._decoding_tokens += request.prompt_tokens
        self._record_prefill(request, 1.0)
        self.cache.record_prefill(request.node)
        request.first_step = self._step_count
