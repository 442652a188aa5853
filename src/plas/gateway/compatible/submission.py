"""Chooses the program and call IDs of a request of a compatible API, and submits its call."""

import time
from collections.abc import Callable
from contextlib import suppress
from math import inf
from typing import Protocol

import msgspec

from plas.gateway.compatible.delivery import Completion, CompletionRequest, StreamedCompletion
from plas.gateway.compatible.history import MIN_BODY_BYTES, HistorySearch, cut_history
from plas.gateway.context import Gateway
from plas.gateway.http.exchange import Exchange, HttpError
from plas.gateway.identifiers import (
    CALL_ID_HEADERS,
    PROGRAM_ID_HEADERS,
    check_id,
    find_header_id,
    generate_call_id,
    is_sdk_retry,
)
from plas.gateway.prompts import DERIVED_ID_PREFIX, derive_program_id
from plas.protocol.calls import ErrorCode, Wait

SUCCESSOR_PERIOD_S = 3600

_DELIVERIES: dict[bool, tuple[type[Completion], Wait]] = {
    False: (Completion, Wait.ADMISSION_AND_FINAL),
    True: (StreamedCompletion, Wait.STREAM),
}
"""By `CompletionRequest.is_streaming`."""


class RequestDecoder(Protocol):
    def __call__(
        self, data: bytes, history: memoryview | None, is_whole: bool, /
    ) -> tuple[CompletionRequest, str | None]:
        """Return the request, and the program ID that its body names.

        `history` was cut from `data`. Unless `is_whole`, the call can omit repeated messages.
        """


def submit_request(
    gateway: Gateway, exchange: Exchange, search: HistorySearch, decode: RequestDecoder
) -> None:
    tenant = gateway.authenticator.get_tenant(exchange)
    data = exchange.body
    if len(data) >= MIN_BODY_BYTES and (parts := cut_history(data, search)):
        history, remaining_data = parts
        # An error can result from a wrong guess, so only the whole body's error is reported.
        with suppress(HttpError):
            _submit_call(gateway, exchange, tenant, decode, *decode(remaining_data, history, False))
            return
    request, body_program_id = decode(data, None, False)
    try:
        _submit_call(gateway, exchange, tenant, decode, request, body_program_id)
    except HttpError as error:
        raise request.renderer.translate_error(error) from None


def _submit_call(
    gateway: Gateway,
    exchange: Exchange,
    tenant: str,
    decode: RequestDecoder,
    request: CompletionRequest,
    body_program_id: str | None,
) -> None:
    headers = exchange.headers
    header_program_id = find_header_id(headers, PROGRAM_ID_HEADERS)
    program_id = (
        header_program_id
        or (body_program_id and check_id(body_program_id, "`prompt_cache_key`"))
        or derive_program_id(tenant, request.call)
    )
    program_ids = [program_id]
    has_parent = request.call.parent is not None
    call_id, is_retry = find_header_id(headers, CALL_ID_HEADERS), False
    if call_id is None:
        call_id, is_retry = generate_call_id(), is_sdk_retry(headers)
        if program_id.startswith(DERIVED_ID_PREFIX) and not (has_parent or header_program_id):
            # A new conversation can start with the same text as one whose program has ended. It
            # then joins a successor for the current hour, or, if that has ended too, its own.
            period = int(time.time() // SUCCESSOR_PERIOD_S)
            program_ids += (f"{program_id}-{period}", f"{program_id}-{call_id}")
    _Submission(
        gateway, exchange, exchange.body, decode, tenant, program_ids, call_id, is_retry
    ).start_operation(request, is_incremental=not has_parent)


class _Submission(msgspec.Struct):
    """What is kept until the call is admitted. A fallback decodes the body again."""

    gateway: Gateway
    exchange: Exchange
    body: bytes
    decode: RequestDecoder
    tenant: str
    program_ids: list[str]
    """The call goes to the first of these that has not ended."""
    call_id: str
    is_retry: bool
    has_base: bool = False

    def start_operation(self, request: CompletionRequest, is_incremental: bool) -> None:
        gateway, program_id = self.gateway, self.program_ids[0]
        request.renderer.set_program_id(program_id)
        submit = gateway.prompts.build_submit(
            self.tenant, program_id, self.call_id, request.call, is_incremental
        )
        self.has_base = submit.base_key != 0
        submit.is_retry = self.is_retry
        operation_type, submit.wait = _DELIVERIES[request.is_streaming]
        operation = operation_type(gateway, self.exchange, request.renderer)
        cell = gateway.owners.locate(submit)
        gateway.owners.start(operation, cell, submit, inf, len(self.body), self._choose_fallback)
        self.exchange.on_disconnect = operation.handle_disconnect

    def _choose_fallback(self, code: ErrorCode) -> Callable[[], None] | None:
        # A wrong base also changes `body_hash`, so a resubmission can look like a reused ID.
        if code in ("base_unknown", "call_id_reused") and self.has_base:
            return self._submit_whole_prompt
        has_ended = code in ("program_deleted", "program_finished", "program_too_large")
        if has_ended and len(self.program_ids) > 1:
            return self._submit_to_successor
        return None

    def _submit_whole_prompt(self) -> None:
        request, _ = self.decode(self.body, None, True)
        self.start_operation(request, is_incremental=False)

    def _submit_to_successor(self) -> None:
        del self.program_ids[0]
        request, _ = self.decode(self.body, None, False)
        self.start_operation(request, is_incremental=True)
