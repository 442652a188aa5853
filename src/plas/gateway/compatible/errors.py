"""Errors in the format of the API that a path belongs to."""

from typing import Literal

import msgspec

from plas.gateway.http.exchange import ErrorDetail, ErrorResponse, Exchange, HttpError, send_error

MESSAGES_PATH = "/v1/messages"
OPENAI_PATHS = ("/v1/chat/", "/v1/completions", "/v1/responses", "/v1/models")


class OpenAiErrorDetail(ErrorDetail):
    param: str | None = None


class OpenAiError(msgspec.Struct, gc=False):
    error: OpenAiErrorDetail


class AnthropicError(msgspec.Struct, gc=False):
    type: Literal["error"]
    error: ErrorDetail


class StreamedError(HttpError):
    """A rejection that its API reports as the `events` of a stream, with status 200."""

    def __init__(self, error: HttpError, events: bytes) -> None:
        super().__init__(error.status, error.code, error.message)
        self.events = events


def is_context_overflow(error: HttpError) -> bool:
    """Agents compact their context only on the vendor's own status, code and wording for this."""
    return error.code == "context_limit_exceeded"


def encode_openai_error(error: HttpError) -> bytes:
    return msgspec.json.encode(OpenAiError(build_openai_detail(error)))


def build_openai_detail(error: HttpError) -> OpenAiErrorDetail:
    if is_context_overflow(error):
        message = f"This model's maximum context length is exceeded: {error.message}"
        return OpenAiErrorDetail("invalid_request_error", "context_length_exceeded", message)
    return OpenAiErrorDetail(error.build_detail().type, error.code, error.message)


def encode_anthropic_error(error: HttpError) -> bytes:
    detail = error.build_detail()
    if is_context_overflow(error):
        detail.type = "invalid_request_error"
        detail.message = f"prompt is too long: {error.message}"
    return msgspec.json.encode(AnthropicError("error", detail))


def select_error_type(path: str) -> type[msgspec.Struct]:
    if path.startswith(MESSAGES_PATH):
        return AnthropicError
    return OpenAiError if path.startswith(OPENAI_PATHS) else ErrorResponse


def send_api_error(exchange: Exchange, error: HttpError) -> None:
    error_type = select_error_type(exchange.path)
    if error_type is ErrorResponse:
        send_error(exchange, error)
    elif isinstance(error, StreamedError):
        exchange.start_stream(error.headers)
        exchange.end_stream(error.events)
    else:
        if is_context_overflow(error):
            error.status = 400  # The vendors keep 413 for the size of the body.
        encode = encode_anthropic_error if error_type is AnthropicError else encode_openai_error
        exchange.respond_with_error(error, encode(error))
