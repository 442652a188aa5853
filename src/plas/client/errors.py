"""Exceptions of the SDK."""

import msgspec


class PlasError(Exception):
    """The base class of the SDK's exceptions."""


class UnavailableError(PlasError):
    """No definite answer arrived within `retry_timeout_s`. The same request is safe to repeat."""


class ApiError(PlasError):
    """The cluster refused the request."""

    def __init__(self, status: int, code: str, message: str, retry_after_s: float = 0.0) -> None:
        super().__init__(status, code, message, retry_after_s)
        self.status = status
        self.code = code
        self.message = message
        self.retry_after_s = retry_after_s

    def __str__(self) -> str:
        return f"HTTP {self.status} {self.code}: {self.message}"


class ProgramRejectedError(ApiError):
    """The cluster is overloaded and did not admit the program. Retry after `retry_after_s`."""


class _ErrorDetail(msgspec.Struct):
    message: str
    code: str | int | None = None


class _ErrorBody(msgspec.Struct):
    error: _ErrorDetail


def build_api_error(status: int, body: bytes, retry_after_s: float = 0.0) -> ApiError:
    try:
        detail = msgspec.json.decode(body, type=_ErrorBody).error
    except (msgspec.DecodeError, UnicodeError):  # The response of a proxy.
        detail = _ErrorDetail(body[:200].decode(errors="replace"))
    error_class = ProgramRejectedError if status == 429 else ApiError
    return error_class(status, str(detail.code or "unknown"), detail.message, retry_after_s)
