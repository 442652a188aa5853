"""Chooses the program and call IDs of a request of a compatible API, and submits its call."""

import time
from collections.abc import Callable
from functools import partial

from plas.gateway.compatible.delivery import Completion, CompletionRequest, StreamedCompletion
from plas.gateway.context import Gateway
from plas.gateway.identifiers import (
    CALL_ID_HEADERS,
    PROGRAM_ID_HEADERS,
    check_id,
    find_header_id,
    generate_call_id,
    is_sdk_retry,
)
from plas.gateway.prompts import DERIVED_ID_PREFIX, CallInput, derive_program_id
from plas.http.exchange import Exchange
from plas.protocol.calls import Wait

SUCCESSOR_PERIOD_S = 3600


def resolve_program_id(
    exchange: Exchange, tenant: str, call: CallInput, body_program_id: str | None
) -> str:
    return (
        find_header_id(exchange.headers, PROGRAM_ID_HEADERS)
        or (body_program_id and check_id(body_program_id, "`prompt_cache_key`"))
        or derive_program_id(tenant, call)
    )


def submit_call(
    gateway: Gateway,
    exchange: Exchange,
    tenant: str,
    program_id: str,
    request: CompletionRequest,
    decode_whole_request: Callable[[], CompletionRequest] | None = None,
) -> None:
    """`decode_whole_request` is required if `request` has messages that were not parsed."""
    submission = _Submission(gateway, exchange, tenant, decode_whole_request)
    has_parent = request.call.parent is not None
    program_ids = [program_id]
    is_derived = program_id.startswith(DERIVED_ID_PREFIX) and not (
        has_parent or find_header_id(exchange.headers, PROGRAM_ID_HEADERS + CALL_ID_HEADERS)
    )
    if is_derived:
        # A new conversation can start with the same text as one whose program has ended. It then
        # joins a successor for the current hour, or, if that has ended too, one of its own.
        period = int(time.time() // SUCCESSOR_PERIOD_S)
        program_ids += (f"{program_id}-{period}", f"{program_id}-{submission.call_id}")
    submission.start_operation(program_ids, request, is_incremental=not has_parent)


class _Submission:
    def __init__(
        self,
        gateway: Gateway,
        exchange: Exchange,
        tenant: str,
        decode_whole_request: Callable[[], CompletionRequest] | None,
    ) -> None:
        given_call_id = find_header_id(exchange.headers, CALL_ID_HEADERS)
        self.call_id = given_call_id or generate_call_id()
        self._is_retry = given_call_id is None and is_sdk_retry(exchange.headers)
        self._body_bytes = len(exchange.body)
        self._gateway = gateway
        self._exchange = exchange
        self._tenant = tenant
        self._decode_whole_request = decode_whole_request

    def start_operation(
        self, program_ids: list[str], request: CompletionRequest, is_incremental: bool
    ) -> None:
        """Submit the call to the first of `program_ids` that has not ended."""
        gateway = self._gateway
        request.renderer.set_program_id(program_ids[0])
        submit = gateway.prompts.build_submit(
            self._tenant, program_ids[0], self.call_id, request.call, is_incremental
        )
        submit.is_retry = self._is_retry
        submit.wait = Wait.STREAM if request.is_streaming else Wait.CURRENT_AND_FINAL
        operation_type = StreamedCompletion if request.is_streaming else Completion
        operation = operation_type(gateway, self._exchange, request.renderer)
        operation.buffered_bytes = self._body_bytes
        operation.resubmissions = {}
        if submit.base_key:
            # A wrong base also changes `body_hash`, so a resubmission can look like a reused ID.
            resubmit = partial(self._submit_whole_prompt, program_ids, request)
            operation.resubmissions.update(base_unknown=resubmit, call_id_reused=resubmit)
        if len(program_ids) > 1:
            resubmit = partial(self.start_operation, program_ids[1:], request, is_incremental)
            operation.resubmissions.update(program_deleted=resubmit, program_finished=resubmit)
        gateway.owners.start(operation, gateway.owners.locate(submit), submit)
        self._exchange.on_disconnect = operation.handle_disconnect

    def _submit_whole_prompt(self, program_ids: list[str], request: CompletionRequest) -> None:
        if self._decode_whole_request is not None:
            request = self._decode_whole_request()
        self.start_operation(program_ids, request, is_incremental=False)
