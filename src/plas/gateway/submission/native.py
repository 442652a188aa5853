"""`PUT /v1/programs/{program_id}/calls/{call_id}`."""

import math
import time
from collections.abc import Callable
from functools import partial
from typing import NoReturn

import msgspec

from plas.gateway.call_sender import CallSender
from plas.gateway.compatible.programs import find_session_hash
from plas.gateway.context import Gateway
from plas.gateway.errors import build_request_error, decode_json
from plas.gateway.http.exchange import Exchange, HttpError
from plas.gateway.large_bodies import LargeBodyPacer, check_body_size
from plas.gateway.message_fields import find_unknown_field
from plas.gateway.multiplex import MultiplexedExchange
from plas.gateway.native_bodies import translate_call
from plas.gateway.pending import Operation, Resubmitter
from plas.gateway.steps import Steps
from plas.gateway.submission.repeats import deliver_if_admitted, deliver_repeat
from plas.protocol.calls import Error, Request, Submit, Wait


class _Identity(msgspec.Struct, gc=False):
    model: str | None = None


_identity_decoder = msgspec.json.Decoder(_Identity)


def parse_session_hash(exchange: Exchange, request: Request) -> str:
    """The query parameter replaces the header, which a multiplexed request cannot have."""
    session_id = exchange.get_query("session_id")
    headers = {b"x-session-id": session_id.encode()} if session_id else exchange.headers
    return find_session_hash(headers, request.tenant, request.program_id)


class NativeSubmission(CallSender):
    _is_canonical = False
    """Whether the body has no tools, and its messages equal the encoding of their known fields."""

    def __init__(
        self,
        gateway: Gateway,
        exchange: Exchange,
        ids: tuple[str, str, str],
        default_model: str,
        wait_s: float,
        create_operation: Callable[[], Operation],
    ) -> None:
        """`ids` are those of the tenant, the program and the call."""
        tenant, self._program_id, call_id = ids
        super().__init__(gateway, exchange, tenant, call_id)
        self.model_name = default_model
        self.request_hash = gateway.prompts.hash.hash_request(f"?model={default_model}", self.body)
        self.wait = Wait.ADMISSION_AND_FINAL if wait_s else Wait.NONE
        self._wait_s = wait_s or math.inf
        self._create_operation = create_operation

    def run(self, pacer: LargeBodyPacer) -> Steps[NoReturn]:
        try:
            check_body_size(self.gateway, self.body)
            pacer.admit_without_delay(self.exchange)
            submit = self._translate()
            self._validate(submit)
        except HttpError as rejection:
            # A higher limit or an earlier release can have admitted the call.
            if self.identify():
                yield from deliver_if_admitted(self, [self._program_id], rejection)
            raise
        error: Error = yield self.send(submit)
        if error.stored_call is not None:
            yield from deliver_repeat(self, error.stored_call)
        raise self.convert_error(error)

    def identify(self) -> bool:
        try:
            identity = decode_json(_identity_decoder, self.body, "request body")
        except HttpError:
            return False
        self.model_name = identity.model or self.model_name
        return True

    def compute_body_macs(self) -> Steps[list[bytes]]:
        yield from ()
        return [self._translate().body_mac]

    def _translate(self) -> Submit:
        exchange = self.exchange
        call, model_name = translate_call(self.body)
        self.model_name = model_name or self.model_name
        if isinstance(exchange, MultiplexedExchange):
            call.compressed_span = exchange.compressed_span
        submit = self.gateway.prompts.build_submit(
            self.tenant, self._program_id, self.call_id, call, is_incremental=False
        )
        span = call.compressed_span
        self._is_canonical = (
            not call.tools_message and span is not None and submit.content is span[1]
        )
        submit.request_hash, submit.created_unix_s = self.request_hash, int(time.time())
        sampling = submit.sampling
        sampling.request_id, sampling.traceparent = exchange.request_id, exchange.traceparent
        return submit

    def _validate(self, submit: Submit) -> None:
        if len(submit.depends_on) > (limit := self.gateway.config.limits.dependencies_per_call):
            message = f"`depends_on` has {len(submit.depends_on)} entries; the limit is {limit}"
            raise HttpError(413, "too_many_dependencies", message)
        if not self._is_canonical and (path := find_unknown_field(self.body)):
            raise build_request_error(f"invalid request body: unknown field `{path}`")

    def _start_operation(self, request: Submit, on_error: Resubmitter) -> None:
        owners, exchange, operation = self.gateway.owners, self.exchange, self._create_operation()
        exchange.model = request.model_name
        if isinstance(exchange, MultiplexedExchange):
            request.connection_id = exchange.channel.connection_id
        cell, session_hash = owners.locate(request), parse_session_hash(exchange, request)
        owners.start(operation, cell, request, self._wait_s, len(self.body), on_error, session_hash)
        exchange.on_disconnect = partial(owners.cancel, operation)
