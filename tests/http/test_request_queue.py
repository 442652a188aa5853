"""An overload of requests delays and rejects only further requests."""

import asyncio
import threading
from contextlib import ExitStack
from functools import partial

from plas.gateway.http.request_queue import (
    MAX_WAIT_S,
    REQUESTS_PER_ITERATION,
    TRANSLATED_BYTES_PER_REQUEST,
    RequestQueue,
)
from plas.gateway.http.server import HttpLimits, HttpServer
from plas.gateway.http.socket_exchange import SocketExchange
from plas.protocol import calls
from tests.gateway.scripted import ScriptedCluster
from tests.http.background import TIMEOUT_S


def build_queue():
    started, rejected = [], []
    server = HttpServer(
        started.append, HttpLimits(), lambda _, error: rejected.append(error.status)
    )
    return RequestQueue(server, started.append), server, started, rejected


def dispatch_requests(queue, count):
    exchanges = [SocketExchange("POST", "/", {}, b"body") for _ in range(count)]
    for exchange in exchanges:
        queue.dispatch(exchange)
    return exchanges


def test_burst_starts_in_order_over_several_iterations_without_the_clients_that_left():
    async def send_burst():
        queue, server, started, rejected = build_queue()
        exchanges = dispatch_requests(queue, 3 * REQUESTS_PER_ITERATION + 1)
        exchanges.pop(-2).notify_disconnect()
        for count in range(REQUESTS_PER_ITERATION, len(exchanges) + 1, REQUESTS_PER_ITERATION):
            assert started == exchanges[:count]
            assert server.buffered_bytes == len(b"body") * (len(exchanges) - count)
            await asyncio.sleep(0)
        assert not rejected and not any(exchange.on_disconnect for exchange in exchanges)

    asyncio.run(send_burst())


def test_whole_prompts_take_several_iterations_and_precede_waiting_requests():
    async def send_misses():
        queue, _, started, _ = build_queue()
        body_bytes = (REQUESTS_PER_ITERATION // 2 - 1) * TRANSLATED_BYTES_PER_REQUEST
        exchanges = dispatch_requests(queue, REQUESTS_PER_ITERATION + 1)
        for index in range(5):
            queue.translate_prompt(body_bytes, partial(started.append, index))
        for expected in ([], [0, 1], [0, 1, 2, 3], [0, 1, 2, 3, 4, exchanges[-1]]):
            assert started[REQUESTS_PER_ITERATION:] == expected
            await asyncio.sleep(0)

    asyncio.run(send_misses())


def test_request_is_rejected_only_if_it_would_wait_too_long():
    async def send_overload():
        queue, server, started, rejected = build_queue()
        exchanges = dispatch_requests(queue, 3 * REQUESTS_PER_ITERATION)
        server.tick = 2  # At least a second has passed for the first iteration's requests.
        accepted_count = (MAX_WAIT_S - 2) * REQUESTS_PER_ITERATION + 1
        exchanges += dispatch_requests(queue, accepted_count + 2)[:accepted_count]
        assert rejected == [503, 503]
        for _ in range(MAX_WAIT_S + 1):
            await asyncio.sleep(0)
        exchanges += dispatch_requests(queue, 1)
        assert started == exchanges

    asyncio.run(send_overload())


def test_gateway_submits_every_call_of_a_burst(monkeypatch):
    monkeypatch.setattr("plas.gateway.http.request_queue.REQUESTS_PER_ITERATION", 1)
    with ExitStack() as stack:
        fleet, is_sent = ScriptedCluster(stack), threading.Event()

        async def block_loop():
            is_sent.wait(TIMEOUT_S)

        fleet.loop.start(block_loop())
        body = {"messages": [{"role": "user", "content": "text"}]}
        responses = [fleet.send("POST", "/v1/chat/completions", body) for _ in range(20)]
        is_sent.set()
        for _ in responses:
            fleet.owner.send_call(fleet.owner.receive(calls.Submit))
        assert [response.read_json()[0] for response in responses] == [200] * 20
        assert fleet.gateway.server.buffered_bytes == 0
