"""When a request, or a whole server, has shown no work for longer than its predictions allow."""

import math

from plas.engine.adapter.attempt import Attempt
from plas.engine.adapter.open_requests import PREFILL_MARGIN, OpenRequest, OpenRequests
from plas.engine.adapter.slots import QUEUED_DELAY_S

QUEUE_TIMEOUT_S = 5.0
"""Wall seconds for which a call waits for a slot before it returns to its shard."""
TOKEN_TIMEOUT_S = 600.0
"""Wall seconds for which one request of a healthy server can be without a token. A server's tool
call parser can withhold a whole call."""
TIMEOUT_GROWTH_RATIO = 4
UNMEASURED_PREFILL_MARGIN = 1000.0
MAX_UNMEASURED_SILENCE_S = 128.0
"""Until a server is measured, its predictions are those for a GPU, although it can use a CPU."""


def is_stalled(requests: OpenRequests, timeout_s: float, now: float) -> bool:
    """Return whether the server has shown no work for `timeout_s` beyond any prefill."""
    if requests.silence_started_at is None or now - requests.silence_started_at < timeout_s:
        return False
    prefilling = (item for item in requests.by_attempt.values() if item.can_be_prefilling(now))
    prefill_s = max((_bound_prefill_s(requests, item) for item in prefilling), default=0.0)
    report_s = requests.report_step_count * requests.predict_decode_step_s()
    return now - requests.silence_started_at >= timeout_s + PREFILL_MARGIN * (prefill_s + report_s)


def has_silent_decode(requests: OpenRequests, now: float) -> bool:
    """Return whether an opaque request can still be generating its output."""
    return any(
        request.is_opaque and now - request.sent_at < _bound_silence_s(requests, request)
        for request in requests.by_attempt.values()
    )


def has_unmeasured_prefill(requests: OpenRequests, now: float) -> bool:
    """Return whether a prefill can explain the silence of a server of unknown speed."""
    if requests.silence_started_at is None or requests.calibration.get_confidence():
        return False
    silence_s = now - requests.silence_started_at
    return silence_s < MAX_UNMEASURED_SILENCE_S * requests.time_scale and any(
        (request.is_opaque or request.first_step is None)
        and silence_s < UNMEASURED_PREFILL_MARGIN * _bound_prefill_s(requests, request)
        for request in requests.by_attempt.values()
    )


def list_late_streams(requests: OpenRequests) -> list[OpenRequest]:
    """Return the streams that can be queued in a server without load reports.

    Hidden reasoning or a media download delays a first token too, so a canary must decide.
    """
    if requests.reported_running_count is not None or not requests.count_decoding():
        return []
    # Only one prefill can be partly done.
    prefilling = requests.prefilling.values()
    partial_s = max((_bound_prefill_s(requests, item) for item in prefilling), default=0.0)
    return [
        request
        for request in _list_unstarted_streams(requests)
        if _measure_excess_wait_s(requests, request)
        > PREFILL_MARGIN * (partial_s + requests.total_prefill_s - request.earlier_prefill_s)
    ]


def take_queued_streams(requests: OpenRequests, now: float) -> list[OpenRequest]:
    """Return the streams that the load reports or a canary show to be waiting in a full server."""
    streams = _list_unstarted_streams(requests)
    if requests.queued_count:  # A count names no request, but a queue holds the latest ones.
        latest = streams[-requests.queued_count :]
        queued = [item for item in latest if _measure_excess_wait_s(requests, item) > 0]
        requests.queued_count -= len(queued)
        return queued
    tested_at, requests.canary_queued_at = requests.canary_queued_at, -math.inf
    if not streams or streams[0].sent_at > tested_at:
        return []
    if queued := [item for item in list_late_streams(requests) if item.sent_at <= tested_at]:
        requests.slots.decrease(len(requests.by_attempt) - len(streams), QUEUED_DELAY_S, now)
    return queued


def list_silent_requests(requests: OpenRequests, now: float) -> list[OpenRequest]:
    """Return the requests that have been silent for `TOKEN_TIMEOUT_S` longer than expected.

    A request stays while the load reports show that it runs.
    """
    timeout_s = TOKEN_TIMEOUT_S * requests.time_scale
    return [
        request
        for request in requests.by_attempt.values()
        if (excess_s := now - max(request.received_at, request.unread_at) - timeout_s) > 0
        and now - request.running_at > timeout_s
        and excess_s > _bound_silence_s(requests, request)
    ]


def list_unconfirmed_requests(requests: OpenRequests, now: float) -> list[OpenRequest]:
    """Return the opaque requests that nothing has shown to be running.

    An output that fills the context takes hours, and a hung request looks the same. The
    timeout therefore starts at `TOKEN_TIMEOUT_S`, and grows with each discarded request. A
    request with a `max_tokens` is returned only if the server has reported that nothing runs,
    because a count does not show which request is missing.
    """
    unconfirmed = []
    for request in requests.by_attempt.values():
        if request.is_opaque:
            checked_at, confirmed_at = now, request.confirmed_at
            if request.attempt.has_requested_limit:
                checked_at, confirmed_at = requests.polled_at, max(confirmed_at, requests.busy_at)
            ratio = TIMEOUT_GROWTH_RATIO ** min(request.attempt.dispatch.discarded_count, 8)
            excess_s = checked_at - max(request.received_at, request.unread_at, confirmed_at)
            excess_s -= ratio * TOKEN_TIMEOUT_S * requests.time_scale
            if excess_s > 0 and excess_s > PREFILL_MARGIN * _bound_prefill_s(requests, request):
                unconfirmed.append(request)
    return unconfirmed


def get_queue_timeout_s(requests: OpenRequests, attempt: Attempt) -> float:
    """The timeout doubles with each attempt, which limits the moves between full servers."""
    return math.ldexp(QUEUE_TIMEOUT_S * requests.time_scale, min(attempt.dispatch.attempt - 1, 6))


def _list_unstarted_streams(requests: OpenRequests) -> list[OpenRequest]:
    """Return those without a token. A canary that got tokens has passed each earlier request."""
    return [
        request
        for request in requests.prefilling.values()
        if not request.is_opaque and request.sent_at >= requests.canary_sent_at
    ]


def _measure_excess_wait_s(requests: OpenRequests, request: OpenRequest) -> float:
    waited_s = max(requests.received_at, requests.polled_at) - request.sent_at
    return waited_s - get_queue_timeout_s(requests, request.attempt)


def _bound_prefill_s(requests: OpenRequests, request: OpenRequest) -> float:
    """A timeout allows for both the load and a miss, because a tier can fail at any time."""
    load_s = request.loaded_at - request.sent_at
    return requests.predict_prefill_s(request) + max(load_s, request.miss_s)


def _bound_silence_s(requests: OpenRequests, request: OpenRequest) -> float:
    step_count = request.attempt.count_max_output_tokens() if request.is_opaque else 0
    decode_s = step_count * requests.predict_decode_step_s()
    return PREFILL_MARGIN * (_bound_prefill_s(requests, request) + decode_s)
