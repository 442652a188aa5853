"""Request IDs, W3C trace context, and the access log."""

import itertools
import logging
import os
import re
import time

from plas.gateway.http.exchange import Exchange
from plas.protocol.calls import Call

MAX_LOGGED_LENGTH = 1000
TOKEN_FIELDS = ("prompt_tokens", "cached_tokens", "output_tokens")

_is_request_id = re.compile(rb"[\x21-\x7e]{1,200}").fullmatch
_is_traceparent = re.compile(
    rb"(?!ff)[0-9a-f]{2}-(?!0{32})[0-9a-f]{32}-(?!0{16})[0-9a-f]{16}-[0-9a-f]{2}"
).fullmatch
_find_id_headers = re.compile(r"^X-(Program|Call)-Id: ([^\r]*)", re.MULTILINE).findall
_id_prefix = os.urandom(8).hex().encode()
_request_numbers = itertools.count()

access_logger = logging.getLogger("plas.access")
access_logger.setLevel(logging.INFO)  # `gateway.access_log` decides, whatever --log-level is.


def assign_request_ids(exchange: Exchange) -> None:
    """Take the client's `X-Request-Id` and `traceparent`, and return both in the response.

    A missing or invalid request ID is replaced by a new one. An invalid `traceparent` is ignored,
    as the W3C specification requires.
    """
    request_id = exchange.headers.get(b"x-request-id")
    if request_id is None or not _is_request_id(request_id):
        request_id = b"%b%08x" % (_id_prefix, next(_request_numbers))
    exchange.request_id = request_id.decode()
    exchange.response_headers = b"X-Request-Id: %b\r\n" % request_id
    traceparent = exchange.headers.get(b"traceparent")
    if traceparent is not None and _is_traceparent(traceparent):
        exchange.traceparent = traceparent.decode()
        exchange.response_headers += b"traceparent: %b\r\n" % traceparent


def record_call(exchange: Exchange, call: Call) -> None:
    """Keep for the access log what the response says of `call`."""
    exchange.model = call.model or exchange.model
    exchange.token_counts = call.prompt_tokens, call.cached_tokens, call.output_tokens


def log_access(exchange: Exchange) -> None:
    """Log an exchange that has ended. Bodies, queries and keys are left out."""
    fields = {
        "method": exchange.method,
        "path": exchange.path[:MAX_LOGGED_LENGTH],
        "status": exchange.status,
        "duration_s": round(time.monotonic() - exchange.started_at, 4),
        "error_code": exchange.error_code,
        "tenant": exchange.tenant,
        "model": exchange.model[:MAX_LOGGED_LENGTH],
        **dict(zip(TOKEN_FIELDS, exchange.token_counts, strict=False)),
        "request_id": exchange.request_id,
        "traceparent": exchange.traceparent,
    }
    for kind, value in _find_id_headers(exchange.response_headers.decode()):
        fields[f"{kind.lower()}_id"] = value
    access_logger.info(
        "request", extra={key: value for key, value in fields.items() if value != ""}
    )
