"""The native API: programs, calls and results."""

import math
import time
from collections.abc import Callable
from functools import partial

import msgspec

from plas.gateway.call_search import CallSearch
from plas.gateway.compatible.earlier_translations import find_earlier_body, restrict_body_mac
from plas.gateway.context import Gateway
from plas.gateway.errors import build_request_error, decode_json
from plas.gateway.http.exchange import Exchange, HttpError, build_body_size_error, send_error
from plas.gateway.http.router import Router
from plas.gateway.identifiers import check_id
from plas.gateway.large_bodies import LargeBodyPacer
from plas.gateway.message_fields import find_unknown_field
from plas.gateway.model_routes import ROUTE_ERROR_CODES
from plas.gateway.multiplex import MultiplexedExchange
from plas.gateway.native_bodies import (
    CallRequest,
    ResultsResponse,
    build_call_response,
    build_program_response,
)
from plas.gateway.pending import Operation
from plas.gateway.program_search import ProgramSearch
from plas.gateway.prompts import NO_TOOLS_MESSAGE, CallInput, encode_messages, encode_tools
from plas.protocol import calls
from plas.protocol.calls import Wait
from plas.protocol.multiplex import ConnectionId

PROGRAM_PATH = "/v1/programs/{program_id}"
CALL_PATH = PROGRAM_PATH + "/calls/{call_id}"
MAX_WAIT_S = 3600
MAX_SEQUENCE = 2**31 - 1
DEFAULT_PAGE_SIZE = 100
MAX_PAGE_SIZE = 1000

_ProgramRequestType = type[calls.GetProgram | calls.FinishProgram | calls.DeleteProgram]

_request_decoder = msgspec.json.Decoder(CallRequest)
_encoder = msgspec.json.Encoder()


class NativeOperation(Operation):
    __slots__ = ("_exchange", "_program_id")

    def __init__(self, exchange: Exchange, program_id: str) -> None:
        self._exchange = exchange
        self._program_id = program_id

    def handle_reply(self, reply: calls.AnyReply) -> None:
        program_id = self._program_id
        status = 200
        response: object
        if isinstance(reply, calls.CallState):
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
        send_error(self._exchange, error)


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
        tenant = self._authorize(exchange, program_id)
        wait_s = _parse_wait_s(exchange)
        self._pacer.admit_without_delay(exchange)
        limit_bytes = self._gateway.config.limits.body_bytes
        rejection = build_body_size_error(limit_bytes) if len(exchange.body) > limit_bytes else None
        try:
            submit, model = self._build_submit(exchange, exchange.body, tenant, program_id, call_id)
        except HttpError as error:
            raise rejection or error from None
        submit.wait = Wait.ADMISSION_AND_FINAL if wait_s else Wait.NONE
        submit.route_step = self._owners.model_routes.select_first_step(model)
        if rejection := rejection or self._find_rejection(submit, exchange.body):
            # A higher limit or an earlier release can have admitted the call.
            submit.is_lookup, submit.depends_on = True, ()
        self._send_submit(exchange, submit, model, wait_s or math.inf, exchange.body, rejection)

    def _find_rejection(self, submit: calls.Submit, data: bytes) -> HttpError | None:
        """Return the error for `submit` if it is a new call."""
        if len(submit.depends_on) > (limit := self._gateway.config.limits.dependencies_per_call):
            message = f"`depends_on` has {len(submit.depends_on)} entries; the limit is {limit}"
            return HttpError(413, "too_many_dependencies", message)
        if path := find_unknown_field(data):
            return build_request_error(f"invalid request body: unknown field `{path}`")
        return None

    def _build_submit(
        self, exchange: Exchange, data: bytes, tenant: str, program_id: str, call_id: str
    ) -> tuple[calls.Submit, str]:
        """Return the call of the body `data`, and its requested model."""
        body = decode_json(_request_decoder, data, "request body")
        depends_on = body.depends_on or ()
        tools = NO_TOOLS_MESSAGE if body.parent and body.tools == [] else encode_tools(body.tools)
        call = CallInput(encode_messages(body.messages), tools, body, body.parent, depends_on)
        call.decoded_messages, call.retains_prompt = body.messages, True
        if isinstance(exchange, MultiplexedExchange):
            call.compressed_span = exchange.compressed_span
        submit = self._gateway.prompts.build_submit(
            tenant, program_id, check_id(call_id, "call_id"), call, is_incremental=False
        )
        submit.created_unix_s = int(time.time())
        submit.connection_id = _get_connection_id(exchange)
        sampling = submit.sampling
        sampling.request_id, sampling.traceparent = exchange.request_id, exchange.traceparent
        default_model = _parse_model(exchange)
        return submit, body.model or default_model

    def _send_submit(
        self,
        exchange: Exchange,
        submit: calls.Submit,
        model: str,
        wait_s: float,
        data: bytes,
        rejection: HttpError | None = None,
    ) -> None:
        """With a `rejection`, `submit` is a lookup, and an unknown call gets that error."""
        owners, step = self._owners, submit.route_step

        def choose_fallback(error: calls.Error) -> Callable[[], None] | None:
            is_unknown = rejection and error.code in ("call_not_found", "program_not_found")
            if rejection and is_unknown and owners.model_routes.is_last_step(step, error.obstacle):
                return partial(send_error, exchange, rejection)
            is_first_mismatch = error.code == "call_id_reused" and (
                rejection or not submit.is_lookup
            )
            if is_first_mismatch and (earlier := find_earlier_body(CALL_PATH, data, 2)):
                ids = (submit.tenant, submit.program_id, submit.call_id)
                lookup, _ = self._build_submit(exchange, earlier.data, *ids)
                lookup.body_mac = restrict_body_mac(lookup.body_mac, earlier.translation_version)
                lookup.is_lookup, lookup.wait, lookup.route_step = True, submit.wait, step
                lookup.depends_on = submit.depends_on
                return partial(self._send_submit, exchange, lookup, model, wait_s, data)
            if error.code not in ROUTE_ERROR_CODES and not is_unknown:
                return None
            next_step = owners.model_routes.select_next_step(
                model, step, error.code, error.obstacle
            )
            # The previous message can still be in the outbox of a connection.
            next_submit = msgspec.structs.replace(submit, request_id=0, route_step=next_step)
            return partial(self._send_submit, exchange, next_submit, model, wait_s, data, rejection)

        operation = NativeOperation(exchange, submit.program_id)
        cell = owners.locate(submit, step.model_index if step else 0)
        owners.start(operation, cell, submit, wait_s, len(data), choose_fallback)
        exchange.on_disconnect = partial(owners.cancel, operation)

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

    def _start(self, exchange: Exchange, request: calls.SearchRequest, wait_s: float = 0) -> None:
        """Send `request` to the models of the query parameter `model`, or else to all."""
        self._gateway.check_model_table()
        request.connection_id = _get_connection_id(exchange)
        operation = NativeOperation(exchange, request.program_id)
        is_for_call = isinstance(request, calls.GetCall | calls.CancelCall)
        search_type = CallSearch if is_for_call else ProgramSearch
        search = search_type(self._owners, operation, request, _parse_model(exchange), wait_s)
        search.start()
        exchange.on_disconnect = search.cancel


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
