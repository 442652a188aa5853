"""Assembles a gateway from its APIs, and runs it."""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable, Sequence
from functools import partial

import msgspec

from plas.gateway.compatible import (
    chat,
    messages,
    models,
    responses,
    stored_responses,
    text_completions,
)
from plas.gateway.compatible.errors import send_api_error
from plas.gateway.compatible.tool_cache import expire_translations
from plas.gateway.context import HEALTH_PATH, Gateway
from plas.gateway.errors import build_unavailable_error
from plas.gateway.http.exchange import Exchange, HttpError
from plas.gateway.http.socket_exchange import SocketExchange
from plas.gateway.http.stalls import StallDetector
from plas.gateway.identifiers import CHAT_PATH, MESSAGES_PATH, RESPONSES_PATH, TEXT_PATH
from plas.gateway.large_bodies import LargeBodyPacer
from plas.gateway.multiplex import open_channel
from plas.gateway.native import NativeApi
from plas.gateway.openapi import build_openapi_document
from plas.gateway.operations.routes import add_operations_routes
from plas.gateway.submission.compatible import submit_request
from plas.protocol.multiplex import MULTIPLEX_PATH
from plas.runtime.config import ClusterConfig
from plas.runtime.pacing import pace_event_loop
from plas.runtime.security import check_listen_address
from plas.runtime.supervision import start_background_task

FLUSH_TIMEOUT_S = 1.0
PROXY_REMOVAL_S = 2.0
"""Exceeds two health checks of deploy/haproxy.cfg."""
DRAIN_POLL_INTERVAL_S = 0.1
HANDOVER_TIMEOUT_S = 20.0
"""In a drain, a response that has not started by then is a 503. Its retry joins the call."""
ERROR_FLUSH_TIMEOUT_S = 0.2
STOP_MESSAGE = "the gateway is shutting down; resubmit the same call ID"

logger = logging.getLogger(__name__)


def build_gateway(config: ClusterConfig, cell: int) -> Gateway:
    gateway = Gateway(config, cell, send_api_error)
    pacer = LargeBodyPacer(gateway)
    native_api = NativeApi(gateway, pacer)
    native_api.add_routes(gateway.router)
    multiplexed_router = gateway.multiplexed_router
    native_api.add_routes(multiplexed_router)
    gateway.router.add("GET", MULTIPLEX_PATH, partial(open_channel, gateway, multiplexed_router))
    for path, api in (
        (CHAT_PATH, chat.API),
        (TEXT_PATH, text_completions.API),
        (RESPONSES_PATH, responses.API),
        (MESSAGES_PATH, messages.API),
    ):
        submit = partial(submit_request, gateway, api)
        gateway.router.add("POST", path, partial(pacer.dispatch, submit, on_rejection=submit))
    for path, count in (
        (f"{MESSAGES_PATH}/count_tokens", messages.count_message_tokens),
        (stored_responses.INPUT_TOKENS_PATH, stored_responses.count_input_tokens),
    ):
        gateway.router.add("POST", path, partial(pacer.dispatch, partial(count, gateway)))
    for method, path, handler in (
        ("GET", stored_responses.RESPONSE_PATH, stored_responses.retrieve_response),
        ("DELETE", stored_responses.RESPONSE_PATH, stored_responses.delete_response),
        ("GET", "/v1/models", models.list_models),
        ("GET", models.MODEL_PATH, models.get_model),
        ("GET", models.NAMESPACED_MODEL_PATH, models.get_model),
        ("GET", HEALTH_PATH, check_health),
        ("HEAD", HEALTH_PATH, check_health),
    ):
        gateway.router.add(method, path, partial(handler, gateway))
    add_operations_routes(gateway, multiplexed_router)
    document = msgspec.json.encode(build_openapi_document(gateway.authenticator.is_enabled))
    gateway.router.add("GET", "/openapi.json", lambda exchange: exchange.respond(200, document))
    return gateway


def check_health(gateway: Gateway, exchange: Exchange) -> None:
    """Tell a load balancer whether this gateway reaches any shard owner of its cell.

    All gateways share a shard's failure, and removing them all would stop the other shards too.
    """
    if gateway.is_stopping:
        raise HttpError(503, "gateway_stopping", STOP_MESSAGE, retry_after_s=1.0)
    directory = gateway.owners.cells.own_link.directory
    if not any(map(directory.reaches_owner, directory.owners)):
        message = f"this gateway reaches no shard owner of cell {gateway.cell}"
        raise HttpError(503, "shards_unavailable", message, retry_after_s=1.0)
    connection = exchange.connection if isinstance(exchange, SocketExchange) else None
    exchange.respond(200, b'{"status":"ok"}')
    if connection is not None:
        connection.skip_linger()  # Each proxy connects twice a second, and its close is a wakeup.


async def listen(gateway: Gateway, addresses: Sequence[str], reuse_port: bool = False) -> list[int]:
    """Return the port of each address."""
    gateway.server.stall_detector = gateway.server.stall_detector or StallDetector()
    for address in addresses:
        check_listen_address(gateway.config, address)
    return [
        await gateway.server.listen(item, gateway.tls_context, reuse_port) for item in addresses
    ]


async def serve(
    gateway: Gateway,
    drain_requested: asyncio.Event,
    monitors: Sequence[Callable[[], Awaitable[None]]] = (),
) -> None:
    """Keep the schedulers' connections and run `monitors` until `drain_requested`, then drain."""
    run_pacing = partial(
        pace_event_loop,
        lambda: gateway.server.event_count + gateway.owners.reply_count,
        gateway.config.batch_pause_s,
    )
    jobs = list(map(start_background_task, (expire_translations, *monitors)))
    jobs.append(start_background_task(run_pacing))
    services = gateway.owners.cells.run(), _drain(gateway, drain_requested)
    tasks = list(map(asyncio.create_task, services))
    try:
        done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        done.pop().result()
    finally:
        for task in (*tasks, *jobs):
            task.cancel()
        await asyncio.wait((*tasks, *jobs))
        error = build_unavailable_error("gateway_stopping", STOP_MESSAGE)
        for operation in list(gateway.owners.cells.iterate_operations()):
            gateway.owners.fail(operation, error)  # A stream must not just break off.
        await gateway.server.drain(ERROR_FLUSH_TIMEOUT_S)


async def _leave_proxy(gateway: Gateway) -> None:
    """Fail the proxy's health checks before the port closes: it cannot resend a large request."""
    checked_at = gateway.proxy_checked_at
    is_checked = checked_at is not None and time.monotonic() - checked_at < PROXY_REMOVAL_S
    if is_checked:
        gateway.is_stopping = True
        await asyncio.sleep(PROXY_REMOVAL_S)


async def _drain(gateway: Gateway, drain_requested: asyncio.Event) -> None:
    """Answer the pending requests, or return them to their clients for another gateway.

    Native clients poll again at once. A started stream cannot move, so it gets the most time.
    """
    await drain_requested.wait()
    await _leave_proxy(gateway)
    logger.info("draining %d pending requests", gateway.owners.capacity.pending_count)
    started_at, owners = time.monotonic(), gateway.owners
    timeout_s = gateway.config.gateway.drain_timeout_s
    server, handover_s, elapsed_s = gateway.server, min(HANDOVER_TIMEOUT_S, timeout_s), 0.0
    server.stop_accepting()
    owners.cells.report_drain()
    owners.cells.own_link.directory.send_pings()  # Otherwise, a quick exit counts as a crash.
    while (
        owners.capacity.pending_count
        or (elapsed_s < handover_s and server.has_open_request())
        or (elapsed_s < timeout_s and (server.has_unsent_output() or server.expects_request()))
    ):
        owners.end_long_polls()
        elapsed_s = time.monotonic() - started_at
        if elapsed_s >= handover_s:
            for operation in list(owners.cells.iterate_operations()):
                if elapsed_s >= timeout_s or not operation.has_started_response():
                    owners.fail(
                        operation,
                        build_unavailable_error("gateway_stopping", STOP_MESSAGE),
                    )
        await asyncio.sleep(DRAIN_POLL_INTERVAL_S)
    await gateway.server.drain(FLUSH_TIMEOUT_S)
