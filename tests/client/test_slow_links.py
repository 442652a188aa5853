"""The SDK against scripted gateways whose links are degraded."""

import asyncio

from plas.client import AsyncClient, channel
from plas.protocol.multiplex import DEGRADED_NOTICE, encode_frame
from tests.client.test_resubmission import CALL_REQUEST, UPGRADE_RESPONSE, start_gateway, wait_until

REFUSAL = b"HTTP/1.1 502 Bad Gateway\r\n\r\n"


def test_client_leaves_a_degraded_gateway_and_returns_once_it_accepts(monkeypatch):
    monkeypatch.setattr(channel, "RETURN_INTERVAL_S", 0.0)

    async def run_test():
        async with (
            start_gateway(lambda _: None) as first,
            start_gateway(lambda _: None) as second,
            AsyncClient([first.url, second.url]) as client,
        ):
            call = asyncio.create_task(client.run_call("p", "c", CALL_REQUEST))
            await wait_until(lambda: first.requests)
            first.handshake = REFUSAL
            first.writers[0].write(encode_frame([DEGRADED_NOTICE]))
            await wait_until(lambda: second.requests and len(first.writers) > 2)
            assert second.requests == first.requests
            first.handshake = UPGRADE_RESPONSE
            await wait_until(lambda: len(first.requests) == 2)
            call.cancel()

    asyncio.run(run_test())


def test_client_keeps_a_degraded_gateway_if_the_others_refuse():
    async def run_test():
        async with (
            start_gateway() as first,
            start_gateway() as second,
            AsyncClient([first.url, second.url]) as client,
        ):
            await client.run_call("p", "a", CALL_REQUEST)
            second.handshake = REFUSAL
            first.writers[0].write(encode_frame([DEGRADED_NOTICE]))
            await wait_until(lambda: second.writers)
            assert (await client.run_call("p", "b", CALL_REQUEST)).status == "completed"
        assert (len(first.requests), second.requests) == (2, [])

    asyncio.run(run_test())


def test_waiting_request_is_not_resent_over_a_long_round_trip(monkeypatch):
    def write_late(writer, data):
        write = writer.transport.write
        asyncio.get_running_loop().call_later(1.2, lambda: writer.is_closing() or write(data))

    monkeypatch.setattr(asyncio.StreamWriter, "write", write_late)

    async def run_test():
        async with start_gateway(lambda _: None) as gateway, AsyncClient(gateway.url) as client:
            call = asyncio.create_task(client.get_results("p", wait_s=600))
            await wait_until(lambda: gateway.requests)
            gateway.ping_count = 0
            await wait_until(lambda: gateway.ping_count > 3)
            assert len(gateway.requests) == 1
            call.cancel()

    asyncio.run(run_test())
