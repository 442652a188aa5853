"""The HTTP form of schedulers' errors, of unavailable shards and of invalid bodies."""

from codecs import BOM_UTF8, BOM_UTF16_BE, BOM_UTF16_LE
from typing import TypeVar

import msgspec

from plas.gateway.http.exchange import HttpError
from plas.protocol.calls import Error

T = TypeVar("T")

MIN_RETRY_AFTER_S = 0.001
UNAVAILABLE_RETRY_AFTER_S = 0.5
MAX_MESSAGE_LENGTH = 500

_STATUSES = {
    "model_required": 400,
    "model_not_found": 404,
    "program_not_found": 404,
    "call_not_found": 404,
    "program_deleted": 410,
    "context_limit_exceeded": 413,
    # Not 429, which means that the program was not admitted.
    "too_many_pending_calls": 413,
    "program_too_large": 413,
    "program_finished": 422,
    "call_id_reused": 422,
    "unknown_dependency": 422,
    "program_rejected": 429,
    "data_lost": 500,
    "internal_error": 500,
    "shard_at_capacity": 503,
    "connection_replaced": 503,
    "outcome_unknown": 503,
    "call_claimed": 503,
    "stream_diverged": 503,
}


def convert_error(error: Error, time_scale: float) -> HttpError:
    status = _STATUSES[error.code]
    retry_after_s = (
        max(error.retry_after_s / time_scale, MIN_RETRY_AFTER_S) if status in (429, 503) else 0
    )
    return HttpError(status, error.code, error.message, retry_after_s)


def build_unavailable_error(code: str, message: str) -> HttpError:
    return HttpError(503, code, message, UNAVAILABLE_RETRY_AFTER_S)


def build_removed_error(shard: int) -> HttpError:
    return build_unavailable_error("outcome_unknown", f"shard {shard} is not in the slot map")


def build_restore_error() -> HttpError:
    return build_unavailable_error(
        "outcome_unknown",
        "the fleet no longer has the admitted call, as after a restore; resubmit the same request",
    )


def build_timeout_error(shard: int, timeout_s: float) -> HttpError:
    return build_unavailable_error(
        "outcome_unknown",
        f"no owner of shard {shard} answered within {timeout_s:g} s; resubmit the same request",
    )


def build_request_error(message: str) -> HttpError:
    return HttpError(400, "invalid_request", message[:MAX_MESSAGE_LENGTH])


def decode_json(
    decoder: msgspec.json.Decoder[T],
    data: bytes | memoryview | msgspec.Raw,
    name: str,
    index: int | None = None,
) -> T:
    """Decode `data`, which an error calls `name`, or the element `index` of the array `name`."""
    try:
        return decoder.decode(data)
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        subject = name if index is None else f"`{name}[{index}]`"
        raise build_request_error(
            f"invalid {subject}: {_find_encoding_error(data) or error}"
        ) from None


def _find_encoding_error(data: bytes | memoryview | msgspec.Raw) -> str | None:
    if bytes(memoryview(data)[:3]).startswith((BOM_UTF8, BOM_UTF16_LE, BOM_UTF16_BE)):
        return "it starts with a byte order mark; send UTF-8 without one"
    return None
