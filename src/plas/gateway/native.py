"""The native API: programs, calls and results."""

import math
from functools import partial

import msgspec

from plas.gateway.context import Gateway
from plas.gateway.errors import build_request_error
from plas.gateway.http.exchange import Exchange, HttpError, send_error
from plas.gateway.http.router import Router
from plas.gateway.identifiers import check_id
from plas.gateway.large_bodies import LargeBodyPacer
from plas.gateway.multiplex import MultiplexedExchange
from plas.gateway.native_bodies import (
    ResultsResponse,
    build_call_response,
    build_program_response,
)
from plas.gateway.pending import Operation
from plas.gateway.steps import run_steps
from plas.gateway.submission.native import NativeSubmission, parse_session_hash
from plas.gateway.tracing import record_call
from plas.protocol import calls
from plas.protocol.call_keys import describe_expired_call, is_generated_call_id
from plas.protocol.calls import Wait
from plas.protocol.multiplex import ConnectionId

PROGRAM_PATH = "/v1/programs/{program_id}"
CALL_PATH = PROGRAM_PATH + "/calls/{call_id}"
MAX_WAIT_S = 3600
MAX_SEQUENCE = 2**31 - 1
DEFAULT_PAGE_SIZE = 100
MAX_PAGE_SIZE = 1000

_NativeRequest = calls.GetCall | calls.GetResults | calls.GetProgram | calls.ChangeRequest
_ProgramRequestType = type[calls.GetProgram | calls.FinishProgram | calls.DeleteProgram]

_encoder = msgspec.json.Encoder()


class NativeOperation(Operation):
    __slots__ = ("_exchange", "_program_id", "expiring_call_id")

    def __init__(self, exchange: Exchange, program_id: str) -> None:
        self._exchange = exchange
        self._program_id = program_id
        self.expiring_call_id = ""
        """The request's call ID, if retention can have removed every record of it."""

    def handle_reply(self, reply: calls.AnyReply) -> None:
        program_id = self._program_id
        status = 200
        response: object
        if isinstance(reply, calls.CallState):
            record_call(self._exchange, reply.call)
            response = build_call_response(program_id, reply.call)
            if not reply.call.sequence:
                status = 202
        elif isinstance(reply, calls.Results):
            response = ResultsResponse([build_call_response(program_id, c) for c in reply.calls])
        else:
            assert isinstance(reply, calls.ProgramState)
            response = build_program_response(program_id, reply)
        self._exchange.respond(status, _encoder.encode(response))

    def handle_error(self, error: HttpError) -> None:
        if self.expiring_call_id and error.code in ("program_not_found", "call_not_found"):
            error = HttpError(410, "program_deleted", describe_expired_call(self.expiring_call_id))
        send_error(self._exchange, error)

    def get_exchange(self) -> Exchange:
        return self._exchange


class NativeApi:
    def __init__(self, gateway: Gateway, pacer: LargeBodyPacer) -> None:
        self._pacer = pacer
        self._gateway = gateway
        self._owners = gateway.owners

    def add_routes(self, router: Router) -> None:
        router.add("PUT", CALL_PATH, self._submit_call)
        router.add("GET", CALL_PATH, self._get_call)
        router.add("POST", CALL_PATH + "/cancel", self._cancel_call)
        router.add("GET", PROGRAM_PATH + "/results", self._get_results)
        request_type: _ProgramRequestType
        for method, path, request_type in (
            ("GET", PROGRAM_PATH, calls.GetProgram),
            ("POST", PROGRAM_PATH + "/finish", calls.FinishProgram),
            ("DELETE", PROGRAM_PATH, calls.DeleteProgram),
        ):
            router.add(method, path, partial(self._send_program_request, request_type))

    def _submit_call(self, exchange: Exchange, program_id: str, call_id: str) -> None:
        ids = (self._authorize(exchange, program_id), program_id, check_id(call_id, "call_id"))
        model, wait_s = _parse_model(exchange), _parse_wait_s(exchange)
        create_operation = partial(NativeOperation, exchange, program_id)
        submission = NativeSubmission(self._gateway, exchange, ids, model, wait_s, create_operation)
        run_steps(submission.run(self._pacer))

    def _get_call(self, exchange: Exchange, program_id: str, call_id: str) -> None:
        tenant = self._authorize(exchange, program_id)
        wait_s = _parse_wait_s(exchange)
        wait = Wait.ADMISSION_AND_FINAL if wait_s else Wait.NONE
        request = calls.GetCall(0, 0, tenant, program_id, check_id(call_id, "call_id"), wait)
        self._start(exchange, request, wait_s)

    def _cancel_call(self, exchange: Exchange, program_id: str, call_id: str) -> None:
        tenant = self._authorize(exchange, program_id)
        request = calls.CancelCall(0, 0, tenant, program_id, check_id(call_id, "call_id"))
        self._start(exchange, request)

    def _get_results(self, exchange: Exchange, program_id: str) -> None:
        tenant = self._authorize(exchange, program_id)
        wait_s = _parse_wait_s(exchange)
        after = exchange.get_integer_query("after", 0, 0, MAX_SEQUENCE)
        limit = exchange.get_integer_query("limit", DEFAULT_PAGE_SIZE, 1, MAX_PAGE_SIZE)
        request = calls.GetResults(0, 0, tenant, program_id, after, limit, wait_s > 0)
        self._start(exchange, request, wait_s)

    def _send_program_request(
        self, request_type: _ProgramRequestType, exchange: Exchange, program_id: str
    ) -> None:
        self._start(exchange, request_type(0, 0, self._authorize(exchange, program_id), program_id))

    def _authorize(self, exchange: Exchange, program_id: str) -> str:
        """Return the tenant, in whose ID space `program_id` is resolved."""
        tenant = self._gateway.authenticator.get_tenant(exchange)
        check_id(program_id, "program_id")
        return tenant

    def _start(self, exchange: Exchange, request: _NativeRequest, wait_s: float = 0) -> None:
        request.connection_id = _get_connection_id(exchange)
        if not isinstance(request, calls.GetResults | calls.GetProgram):
            request.model_name = _parse_model(exchange)
        if isinstance(request, calls.ChangeRequest):
            request.arrived_at = exchange.estimate_send_time()
        owners, operation = self._owners, NativeOperation(exchange, request.program_id)
        call_id = getattr(request, "call_id", "")
        if self._gateway.config.retention_s is not None and is_generated_call_id(call_id):
            operation.expiring_call_id = call_id
        cell, session_hash = owners.locate(request), parse_session_hash(exchange, request)
        owners.start(operation, cell, request, wait_s or math.inf, session_hash=session_hash)
        exchange.on_disconnect = partial(owners.cancel, operation)


def _get_connection_id(exchange: Exchange) -> ConnectionId | None:
    return exchange.channel.connection_id if isinstance(exchange, MultiplexedExchange) else None


def _parse_model(exchange: Exchange) -> str:
    name = exchange.get_query("model")
    return "" if name is None else check_id(name, "model")


def _parse_wait_s(exchange: Exchange) -> float:
    text = exchange.get_query("wait_s")
    try:
        wait_s = 0.0 if text is None else float(text)
    except ValueError:
        wait_s = math.nan
    if not 0 <= wait_s <= MAX_WAIT_S:
        raise build_request_error(f"`wait_s` must be a number from 0 to {MAX_WAIT_S}, not {text!r}")
    return min(wait_s, exchange.get_max_wait_s())
