"""What a server's load reports show of its opaque requests: work, speed and a queue."""

import math
from collections import deque
from itertools import pairwise

import msgspec

from plas.engine.adapter.open_requests import OpenRequests
from plas.engine.adapter.server_load import ServerLoad
from plas.engine.adapter.slots import QUEUED_DELAY_S
from plas.engine.adapter.timeouts import QUEUE_TIMEOUT_S

POLL_INTERVAL_S = 1.0
CONFIRMATION_INTERVAL_S = 5.0
"""Model seconds between the polls that show that open requests are still running."""
MAX_STEPS_PER_POLL = 500
"""The first report, or that of another replica, shows a counter's whole value as new tokens."""


class _Sample(msgspec.Struct):
    time: float
    total_prefill_s: float
    load: ServerLoad


class LoadTracker:
    """Updates `requests` from the loads of consecutive polls."""

    def __init__(self, requests: OpenRequests, time_scale: float = 1.0) -> None:
        self._requests = requests
        self._half_interval_s = POLL_INTERVAL_S / 2 * time_scale
        self._queued: deque[_Sample] = deque(maxlen=int(QUEUE_TIMEOUT_S / POLL_INTERVAL_S))
        """The latest samples, all with waiting requests."""
        self._decoding: deque[_Sample] = deque(maxlen=3)
        """The latest samples with new output tokens, all within one silence."""
        self._previous = ServerLoad(0, 0, 0)
        self._largest_batch = 0
        self._confirmed_at = -math.inf
        """When a report last showed work and all open requests."""
        self._counted_at = -math.inf
        """When one last showed all open requests."""
        self._suspect_ids: set[int] | None = None
        """The requests that were sent between that poll and the next one."""
        self._changed_at = math.inf
        """The time of the first poll that showed the counts of `_previous`."""
        self._expects_tokens = False
        """A canary was sent after `_changed_at`, and had tokens before the latest poll."""

    def needs_load(self, now: float) -> bool:
        requests = self._requests
        is_silent = now - requests.received_at >= self._half_interval_s
        is_due = is_silent or now - self._confirmed_at >= CONFIRMATION_INTERVAL_S
        is_untested = len(requests.by_attempt) > self._largest_batch or not requests.has_free_slot()
        oldest = next(iter(requests.prefilling.values()), None)
        is_late = oldest is not None and now - oldest.sent_at >= 2 * self._half_interval_s
        return bool((is_due and requests.by_attempt) or is_untested or is_late or self._queued)

    def record_load(self, load: ServerLoad | None, now: float) -> float | None:
        """Return the time of a step, if the latest reports measure one."""
        self._requests.reported_running_count = None if load is None else load.running_count
        self._requests.queued_count = 0
        if load is None:
            self._queued.clear()
            return None
        previous, self._previous = self._previous, load
        sample = _Sample(now, self._requests.total_prefill_s, load)
        new_tokens = load.output_tokens - previous.output_tokens
        has_worked = load.get_work_counts() != previous.get_work_counts()
        self._confirm_requests(load, has_worked and new_tokens >= 0, now)
        if new_tokens > 0 and 0 < len(self._requests.by_attempt) <= load.running_count:
            # The counter has also advanced for the requests that have ended since the last poll.
            batch_size = max(load.running_count, previous.running_count)
            step_count = min(new_tokens, MAX_STEPS_PER_POLL * batch_size) / batch_size
            has_queue = bool(load.waiting_count or previous.waiting_count)
            self._requests.confirm_running(step_count, now, has_queue=has_queue)
        self._record_activity(load, has_worked, new_tokens, now)
        self._adjust_slots(sample)
        return self._measure_step_s(sample) if new_tokens else None

    def _adjust_slots(self, sample: _Sample) -> None:
        slots, queued, load, now = self._requests.slots, self._queued, sample.load, sample.time
        requests = self._requests.by_attempt.values()
        if load.running_count > slots.full_count:
            slots.full_count = math.inf
        # A request also counts as waiting while the server loads its context.
        loading_count = sum(request.can_be_loading(now) for request in requests)
        if (waiting_count := load.waiting_count - max(loading_count, load.deferred_count)) <= 0:
            queued.clear()
            self._largest_batch = max(self._largest_batch, load.running_count)
            # The report omits the rest of a prompt that is being prefilled.
            used_tokens = load.count_used_tokens(self._requests.cache_tokens)
            used_tokens = max(used_tokens, self._requests.cache.count_pinned_tokens())
            slots.fit_to_cache(load.running_count, used_tokens)
            slots.increase(load.running_count, now)
            return
        queued.append(sample)
        if len(queued) != queued.maxlen:
            return
        # Requests also wait behind prefills, or in a server that hangs.
        has_output = load.output_tokens > queued[0].load.output_tokens
        batch_sizes = [item.load.running_count for item in queued]
        is_growing = max(batch_sizes[-2:]) > max(batch_sizes[:-2])
        if has_output and not (is_growing or self._is_prefilling()):
            self._largest_batch = max(batch_sizes)
            full_tokens = self._count_full_cache_tokens()
            slots.decrease(self._largest_batch, QUEUED_DELAY_S, now, full_cache_tokens=full_tokens)
            slots.full_count, self._requests.queued_count = self._largest_batch, waiting_count

    def _count_full_cache_tokens(self) -> int:
        """Return the used tokens in the `_queued` samples, or 0 if the queued requests fit.

        Another client's request, or one that the server has preempted, can need half of the cache.
        """
        cache_tokens = self._requests.cache_tokens
        used_tokens = max(item.load.count_used_tokens(cache_tokens) for item in self._queued)
        prompt_sizes = [item.prompt_tokens for item in self._requests.prefilling.values()]
        needed_tokens = max([cache_tokens // 2, *prompt_sizes])
        return used_tokens if used_tokens + needed_tokens > cache_tokens else 0

    def _is_prefilling(self) -> bool:
        """Return whether prefills can explain the queue in all of the `_queued` samples."""
        requests, (first, *_, last) = self._requests, self._queued
        token_counts = [
            end.load.count_prefill_tokens(start.load, requests.cache_tokens)
            for start, end in pairwise(self._queued)
        ]
        # A full server starts a prefill only after the end of a request.
        if any(token_counts[-2:]) and requests.ended_at < first.time:
            return True
        prompt_tokens = max(
            (item.prompt_tokens for item in requests.by_attempt.values()), default=0
        )
        token_count = min(sum(token_counts), len(token_counts) * requests.cache_tokens)
        reported_s = requests.calibration.predict_prefill_s(prompt_tokens // 2, token_count)
        predicted_s = last.total_prefill_s - first.total_prefill_s
        oldest = next(iter(requests.prefilling.values()), None)
        if oldest is not None and last.load.running_count > requests.count_decoding():
            predicted_s += requests.predict_prefill_s(oldest) + oldest.miss_s
        return 2 * max(reported_s, predicted_s) >= last.time - first.time

    def _confirm_requests(self, load: ServerLoad, has_worked: bool, now: float) -> None:
        """Attribute a deficit in the count to the requests that were new when it appeared."""
        by_attempt = self._requests.by_attempt
        missing_count = len(by_attempt) - load.running_count - load.waiting_count
        if missing_count <= 0:
            self._counted_at, self._suspect_ids = now, None
        elif self._suspect_ids is None:
            self._suspect_ids = {
                attempt_id
                for attempt_id, request in by_attempt.items()
                if request.sent_at >= self._counted_at
            }
        suspect_ids = by_attempt.keys() & (self._suspect_ids or ())
        if missing_count <= len(suspect_ids) and has_worked:
            self._requests.confirm_requests(now, suspect_ids)
            if not suspect_ids:
                self._confirmed_at = now

    def _record_activity(
        self, load: ServerLoad, has_worked: bool, new_tokens: int, now: float
    ) -> None:
        """Reports that omit a canary, or whose counter falls, show only one of several replicas."""
        requests = self._requests
        if has_worked:
            requests.record_work(now - self._half_interval_s)
        is_partial = new_tokens < 0 or (self._expects_tokens and not has_worked)
        if is_partial or (has_worked and load.running_count):
            requests.busy_at = now
        self._changed_at = now if has_worked else min(self._changed_at, now)
        self._expects_tokens = requests.canary_sent_at > self._changed_at
        requests.polled_at = now

    def _measure_step_s(self, sample: _Sample) -> float | None:
        """The shorter of two intervals counts, so that one delay does not make a server slow."""
        samples, requests = self._decoding, self._requests
        oldest_request = next(iter(requests.by_attempt.values()), None)
        busy_since = math.inf if oldest_request is None else oldest_request.sent_at
        if samples and (
            samples[0].time <= max(requests.received_at, busy_since)
            or samples[-1].load.output_tokens > sample.load.output_tokens
        ):
            samples.clear()
        samples.append(sample)
        if len(samples) < 3:
            return None
        batch_size = min(item.load.running_count for item in samples)
        return batch_size * min(
            (end.time - start.time) / (end.load.output_tokens - start.load.output_tokens)
            for start, end in pairwise(samples)
        )
