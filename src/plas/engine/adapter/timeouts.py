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


def detect_queued_requests(requests: OpenRequests, now: float) -> list[OpenRequest]:
    """Return the requests that the server queues while it runs others, and lower the slots."""
    if not requests.prefilling or not requests.count_decoding():
        return []
    # Only one prefill can be partly done.
    partial_s = max(_bound_prefill_s(requests, item) for item in requests.prefilling.values())
    queued = []
    for request in requests.prefilling.values():
        prefill_s = partial_s + requests.total_prefill_s - request.earlier_prefill_s
        timeout_s = get_queue_timeout_s(requests, request.attempt) + PREFILL_MARGIN * prefill_s
        if not request.is_opaque and requests.received_at - request.sent_at > timeout_s:
            queued.append(request)
    if queued:
        requests.slots.decrease(requests.count_decoding(), QUEUED_DELAY_S, now)
    return queued


def list_silent_requests(requests: OpenRequests, now: float) -> list[OpenRequest]:
    """Return the requests that have been silent for `TOKEN_TIMEOUT_S` longer than expected."""
    timeout_s = TOKEN_TIMEOUT_S * requests.time_scale
    return [
        request
        for request in requests.by_attempt.values()
        if (excess_s := now - request.received_at - timeout_s) > 0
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
            excess_s = checked_at - max(request.received_at, confirmed_at)
            excess_s -= ratio * TOKEN_TIMEOUT_S * requests.time_scale
            if excess_s > 0 and excess_s > PREFILL_MARGIN * _bound_prefill_s(requests, request):
                unconfirmed.append(request)
    return unconfirmed


def get_queue_timeout_s(requests: OpenRequests, attempt: Attempt) -> float:
    """The timeout doubles with each attempt, which limits the moves between full servers."""
    return math.ldexp(QUEUE_TIMEOUT_S * requests.time_scale, min(attempt.dispatch.attempt - 1, 6))


def _bound_prefill_s(requests: OpenRequests, request: OpenRequest) -> float:
    """A timeout allows for both the load and a miss, because a tier can fail at any time."""
    load_s = request.loaded_at - request.sent_at
    return requests.predict_prefill_s(request) + max(load_s, request.miss_s)


def _bound_silence_s(requests: OpenRequests, request: OpenRequest) -> float:
    step_count = request.attempt.count_max_output_tokens() if request.is_opaque else 0
    decode_s = step_count * requests.predict_decode_step_s()
    return PREFILL_MARGIN * (_bound_prefill_s(requests, request) + decode_s)
