"""Errors in the format of the API that a path belongs to."""

from typing import Literal

import msgspec

from plas.http.exchange import ErrorDetail, ErrorResponse, Exchange, HttpError, send_error

MESSAGES_PATH = "/v1/messages"
OPENAI_PATHS = ("/v1/chat/", "/v1/responses", "/v1/models")


class OpenAiErrorDetail(ErrorDetail):
    param: str | None = None


class OpenAiError(msgspec.Struct, gc=False):
    error: OpenAiErrorDetail


class AnthropicError(msgspec.Struct, gc=False):
    type: Literal["error"]
    error: ErrorDetail


# Agents recognize a full context, and compact it, by the vendor's own code or wording.


def encode_openai_error(error: HttpError) -> bytes:
    detail = OpenAiErrorDetail(error.build_detail().type, error.code, error.message)
    if error.code == "context_limit_exceeded":
        detail.type, detail.code = "invalid_request_error", "context_length_exceeded"
        detail.message = f"This model's maximum context length is exceeded: {error.message}"
    return msgspec.json.encode(OpenAiError(detail))


def encode_anthropic_error(error: HttpError) -> bytes:
    detail = error.build_detail()
    if error.code == "context_limit_exceeded":
        detail.message = f"prompt is too long: {error.message}"
    return msgspec.json.encode(AnthropicError("error", detail))


def select_error_type(path: str) -> type[msgspec.Struct]:
    if path.startswith(MESSAGES_PATH):
        return AnthropicError
    return OpenAiError if path.startswith(OPENAI_PATHS) else ErrorResponse


def send_api_error(exchange: Exchange, error: HttpError) -> None:
    error_type = select_error_type(exchange.path)
    if error_type is AnthropicError:
        exchange.respond_with_error(error, encode_anthropic_error(error))
    elif error_type is OpenAiError:
        exchange.respond_with_error(error, encode_openai_error(error))
    else:
        send_error(exchange, error)
