"""The routes of the Responses API that run no call. See journal/stored-responses.md."""

import asyncio
from functools import partial
from typing import Literal, TypeVar

import msgspec

from plas.gateway.compatible.models import DEFAULT_MODEL
from plas.gateway.compatible.prompt_pages import PromptPages, estimate_copy_cost
from plas.gateway.compatible.requests import MissingInputError, ParentCall
from plas.gateway.compatible.responses import API
from plas.gateway.compatible.responses_chain import (
    build_previous_response_error,
    parse_response_id,
)
from plas.gateway.compatible.responses_rendering import render_stored_response
from plas.gateway.compatible.token_counts import count_prompt_tokens
from plas.gateway.context import Gateway
from plas.gateway.errors import build_request_error
from plas.gateway.http.exchange import Exchange, HttpError
from plas.gateway.identifiers import RESPONSES_PATH
from plas.gateway.large_bodies import (
    measure_buffered_copy,
    reserve_copy,
    translate_by_size,
    wait_for_copy_budget,
)
from plas.protocol import calls
from plas.protocol.base import Reply

RESPONSE_PATH = RESPONSES_PATH + "/{response_id}"
INPUT_TOKENS_PATH = RESPONSES_PATH + "/input_tokens"

_MISSING_CALL_CODES = (
    "program_not_found",
    "call_not_found",
    "program_deleted",
    "unknown_dependency",
)

ReplyT = TypeVar("ReplyT", bound=Reply)


class DeletedResponse(msgspec.Struct, gc=False):
    id: str
    object: Literal["response.deleted"] = "response.deleted"
    deleted: bool = True


class InputTokenCount(msgspec.Struct, gc=False):
    input_tokens: int
    object: Literal["response.input_tokens"] = "response.input_tokens"


async def retrieve_response(gateway: Gateway, exchange: Exchange, response_id: str) -> None:
    tenant = gateway.authenticator.get_tenant(exchange)
    if exchange.get_query("stream") not in (None, "false"):
        raise build_request_error("`stream` is not supported: repeat the request with its call ID")
    location = _locate_call(response_id)
    state = await _send_request(gateway, tenant, location, calls.GetCall, calls.CallState)
    if state.call.recovery_version != location.recovery_version:
        raise _build_not_found_error(calls.ROLLED_BACK_CAUSE)
    if (body := render_stored_response(location, state.call)) is None:
        raise _build_not_found_error("its request had `store: false`, or precedes release 0.5.0")
    exchange.respond(200, body)


async def delete_response(gateway: Gateway, exchange: Exchange, response_id: str) -> None:
    tenant, location = gateway.authenticator.get_tenant(exchange), _locate_call(response_id)
    sent_at = exchange.estimate_send_time()
    await _send_request(gateway, tenant, location, calls.DeleteCall, calls.CallDeleted, sent_at)
    exchange.respond(200, msgspec.json.encode(DeletedResponse(response_id)))


async def count_input_tokens(gateway: Gateway, exchange: Exchange) -> None:
    tenant, decode = (
        gateway.authenticator.get_tenant(exchange),
        API.create_decoder(gateway, exchange),
    )
    cost_bytes = len(exchange.body)
    decode_body = partial(decode, gateway.prompts, exchange.body, None, True)
    while True:
        try:
            request = await translate_by_size(gateway, exchange, cost_bytes, decode_body)
            break
        except MissingInputError as error:
            await error.load_input()
    if request.rejection is not None:
        raise request.rejection
    build_call, model = lambda: request.call, request.identity.model
    if (parent := request.parent) is not None:
        try:
            prompt = await _read_prompt(gateway, exchange, tenant, parent)
        except HttpError as error:
            if error.status == 404:
                raise build_previous_response_error(error.message) from None
            raise
        if (output := prompt.parts[-1].output) is None:
            raise build_previous_response_error("it has not completed")
        build_call = partial(parent.copy_prompt, prompt.parts)
        cost_bytes += estimate_copy_cost(prompt)
        await wait_for_copy_budget(gateway, exchange, cost_bytes)
        model = output.model if model == DEFAULT_MODEL else model
    token_count = await count_prompt_tokens(gateway, exchange, build_call, cost_bytes, model)
    exchange.respond(200, msgspec.json.encode(InputTokenCount(token_count)))


def _locate_call(text: str) -> ParentCall:
    try:
        response_id, _ = parse_response_id(text)
    except HttpError:
        raise _build_not_found_error("the ID is malformed") from None
    if not response_id.is_stored:
        raise _build_not_found_error("its request had `store: false`")
    return response_id.locate_call()


async def _send_request(
    gateway: Gateway,
    tenant: str,
    call: ParentCall,
    request_type: type[calls.GetCall | calls.DeleteCall],
    reply_type: type[ReplyT],
    sent_at: float | None = None,
) -> ReplyT:
    name = gateway.owners.slot_map.model_table.get_model_name(call.model_index)
    request = request_type(0, 0, tenant, call.program_id, call.call_id, model_name=name)
    if isinstance(request, calls.DeleteCall):
        request.arrived_at = sent_at
    return await _fetch_reply(gateway, request, reply_type)


async def _read_prompt(
    gateway: Gateway, exchange: Exchange, tenant: str, call: ParentCall
) -> calls.Prompt:
    name = gateway.owners.slot_map.model_table.get_model_name(call.model_index)
    pages = PromptPages(tenant, call.program_id, call.call_id, name)
    while pages.next_request is not None:
        buffered_bytes = measure_buffered_copy(gateway, pages.text_bytes)
        page = await _fetch_reply(gateway, pages.next_request, calls.Prompt, buffered_bytes)
        pages.add_page(page)
        await asyncio.sleep(reserve_copy(gateway, exchange, page.text_bytes))
    return pages.join_pages()


async def _fetch_reply(
    gateway: Gateway, request: calls.Request, reply_type: type[ReplyT], buffered_bytes: int = 0
) -> ReplyT:
    owners = gateway.owners
    try:
        cell = owners.locate(request)
        reply = await owners.fetch(cell, request, owners.settings.outcome_timeout_s, buffered_bytes)
    except HttpError as error:
        if error.code in _MISSING_CALL_CODES:
            raise _build_not_found_error(error.message) from None
        raise
    assert isinstance(reply, reply_type)
    return reply


def _build_not_found_error(cause: str) -> HttpError:
    return HttpError(404, "response_not_found", f"the response is not stored: {cause}")
