"""Each request of the SDK ends, with its own answer or after its own outage."""

import asyncio
import gc
import multiprocessing
import threading
import time
import warnings

import pytest

from plas.client import ApiError, AsyncClient, CallRequest, Client, PlasError, UnavailableError
from plas.protocol.multiplex import UPLOAD_NOTICE, Response, encode_frame
from tests.client.test_resubmission import (
    CALL_REQUEST,
    UPGRADE_RESPONSE,
    build_call_response,
    start_gateway,
    wait_until,
)

UNAUTHORIZED = b"HTTP/1.1 401 Unauthorized\r\n\r\nno key"
TIMEOUT_S = 20


def run_with_timeout(run_test):
    asyncio.run(asyncio.wait_for(run_test(), TIMEOUT_S))


def build_handshake(header):
    return UPGRADE_RESPONSE[:-2] + header + b"\r\n\r\n"


def test_repeated_request_connects_after_an_outage_beyond_the_retry_timeout():
    async def run_test():
        async with (
            start_gateway() as gateway,
            AsyncClient(gateway.url, retry_timeout_s=1) as client,
        ):
            await client.run_call("p", "a", CALL_REQUEST)
            gateway.handshake = b"HTTP/1.1 502 Bad Gateway\r\n\r\n"
            gateway.drop_connections()
            while True:
                try:
                    return await client.run_call("p", "b", CALL_REQUEST)
                except UnavailableError:
                    gateway.handshake = UPGRADE_RESPONSE

    run_with_timeout(run_test)


def test_request_that_closes_every_connection_ends():
    async def run_test():
        async with (
            start_gateway(lambda _: gateway.drop_connections()) as gateway,
            AsyncClient(gateway.url, retry_timeout_s=1) as client,
        ):
            with pytest.raises(UnavailableError):
                await client.run_call("p", "c", CALL_REQUEST)

    run_with_timeout(run_test)


def test_request_beyond_the_frame_limit_gets_413_and_is_not_sent():
    async def run_test():
        async with start_gateway() as gateway, AsyncClient(gateway.url) as client:
            gateway.handshake = build_handshake(b"Plas-Multiplex-Max-Request-Bytes: 1000")
            with pytest.raises(ApiError, match="413 body_too_large"):
                await client.run_call("p", "a", CallRequest([{"content": "x" * 100_000}]))
            await client.run_call("p", "b", CALL_REQUEST)
        assert len(gateway.requests) == 1

    run_with_timeout(run_test)


def test_overdue_request_ends_but_a_waiting_one_does_not():
    async def run_test():
        async with (
            start_gateway(lambda _: None) as gateway,
            AsyncClient(gateway.url, retry_timeout_s=1) as client,
        ):
            waiting = asyncio.create_task(client.get_call("p", "c", wait_s=600))
            await wait_until(lambda: gateway.requests)
            with pytest.raises(UnavailableError):
                await client.submit_call("p", "c", CALL_REQUEST)
            gateway.writers[-1].write(encode_frame([build_call_response(gateway.requests[0])]))
            assert (await waiting).is_final

    run_with_timeout(run_test)


def test_wait_of_the_gateway_counts_towards_the_outage():
    async def run_test():
        async with (
            start_gateway(lambda _: None) as gateway,
            AsyncClient(gateway.url, retry_timeout_s=1) as client,
        ):
            gateway.handshake = build_handshake(b"plas-multiplex-outcome-timeout-ms: 1500")
            call = asyncio.create_task(client.run_call("p", "c", CALL_REQUEST))
            await wait_until(lambda: gateway.requests)
            await asyncio.sleep(1.5)
            body = b'{"error": {"code": "outcome_unknown", "message": ""}}'
            response = Response(gateway.requests[0].request_id, 503, body)
            gateway.writers[-1].write(encode_frame([response]))
            with pytest.raises(UnavailableError, match="outcome_unknown"):
                await call

    run_with_timeout(run_test)


def test_upload_that_makes_progress_is_no_outage():
    async def run_test():
        async with (
            start_gateway(lambda _: None) as gateway,
            AsyncClient(gateway.url, retry_timeout_s=1) as client,
        ):
            call = asyncio.create_task(client.submit_call("p", "c", CALL_REQUEST))
            await wait_until(lambda: gateway.requests)
            gateway.is_paused = True
            for _ in range(40):
                gateway.writers[-1].write(encode_frame([UPLOAD_NOTICE]))
                await asyncio.sleep(0.05)
            gateway.writers[-1].write(encode_frame([build_call_response(gateway.requests[0])]))
            assert (await call).is_final

    run_with_timeout(run_test)


def test_url_that_rejects_the_key_is_skipped():
    async def run_test():
        async with start_gateway() as first, start_gateway() as second:
            first.handshake = UNAUTHORIZED
            async with AsyncClient([first.url, second.url]) as client:
                assert (await client.run_call("p", "c", CALL_REQUEST)).is_final
            second.handshake = UNAUTHORIZED
            async with AsyncClient([first.url, second.url]) as client:
                with pytest.raises(ApiError, match="401"):
                    await client.run_call("p", "c", CALL_REQUEST)

    run_with_timeout(run_test)


def test_rejected_key_is_no_answer_to_a_request_that_was_sent():
    async def run_test():
        async with (
            start_gateway(lambda _: None) as gateway,
            AsyncClient(gateway.url, retry_timeout_s=1) as client,
        ):
            call = asyncio.create_task(client.run_call("p", "c", CALL_REQUEST))
            await wait_until(lambda: gateway.requests)
            gateway.handshake = UNAUTHORIZED
            gateway.drop_connections()
            with pytest.raises(UnavailableError, match="401"):
                await call

    run_with_timeout(run_test)


def test_silent_attempt_does_not_delay_the_next_one_to_its_url():
    async def run_test():
        async with start_gateway() as gateway, AsyncClient(gateway.url) as client:
            gateway.is_paused = True
            call = asyncio.create_task(client.run_call("p", "c", CALL_REQUEST))
            await wait_until(lambda: len(gateway.writers) >= 2)
            assert not gateway.readers[0].at_eof()
            gateway.is_paused = False
            assert (await call).is_final

    run_with_timeout(run_test)


@pytest.mark.parametrize(
    ("tenant", "program_id", "text"),
    [("\ud800", "p", ""), ("t", "\ud800", ""), ("t", "p", "\ud800")],
)
def test_text_that_cannot_be_encoded_fails_alone(tenant, program_id, text):
    async def run_test():
        async with start_gateway() as gateway, AsyncClient(gateway.url) as client:
            request = CallRequest([{"role": "user", "content": text}])
            error, call = await asyncio.gather(
                client.with_tenant(tenant).run_call(program_id, "a", request),
                client.run_call("p", "b", CALL_REQUEST),
                return_exceptions=True,
            )
        assert isinstance(error, ApiError) and error.status == 400
        assert call.is_final

    run_with_timeout(run_test)


def run_beside_gateway(use_url):
    """Call `use_url` in a thread that a hang does not keep alive, and return its result."""
    results = []

    async def run_test():
        async with start_gateway() as gateway:
            thread = threading.Thread(
                target=lambda: results.append(use_url(gateway.url)), daemon=True
            )
            thread.start()
            await wait_until(lambda: not thread.is_alive())

    run_with_timeout(run_test)
    return results[0]


def test_async_client_serves_one_event_loop_after_another():
    def run_twice(url):
        client = AsyncClient(url)
        calls = [asyncio.run(client.run_call("p", call_id, CALL_REQUEST)) for call_id in "ab"]
        asyncio.run(client.close())
        return [call.call_id for call in calls]

    with warnings.catch_warnings():
        warnings.simplefilter("ignore", ResourceWarning)  # An ended loop cannot close its socket.
        assert run_beside_gateway(run_twice) == ["a", "b"]
        gc.collect()


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_forked_child_uses_the_inherited_client():
    def run_in_child(url):
        with Client(url) as client:
            client.run_call("p", "a", CALL_REQUEST)
            arguments = ("p", "b", CALL_REQUEST)
            context = multiprocessing.get_context("fork")
            child = context.Process(target=client.run_call, args=arguments, daemon=True)
            child.start()
            child.join(TIMEOUT_S / 2)
            exit_code = child.exitcode
            child.kill()
            return exit_code, client.run_call("p", "c", CALL_REQUEST).is_final

    assert run_beside_gateway(run_in_child) == (0, True)


def test_request_that_races_with_close_raises(monkeypatch):
    def close_during_request(url):
        def start_late(coroutine, loop):
            if threading.current_thread() is thread:
                is_starting.set()
                time.sleep(0.5)
            return start_coroutine(coroutine, loop)

        def send_request():
            try:
                outcomes.append(client.get_call("p", "c"))
            except PlasError as error:
                outcomes.append(error)

        client, outcomes, is_starting = Client(url), [], threading.Event()
        start_coroutine = asyncio.run_coroutine_threadsafe
        monkeypatch.setattr(asyncio, "run_coroutine_threadsafe", start_late)
        thread = threading.Thread(target=send_request, daemon=True)
        thread.start()
        is_starting.wait()
        client.close()
        thread.join()
        return outcomes

    assert len(run_beside_gateway(close_during_request)) == 1


def test_failover_time_does_not_grow_with_separate_faults():
    async def run_test():
        async with (
            start_gateway() as first,
            start_gateway() as second,
            AsyncClient([first.url, second.url]) as client,
        ):
            await client.run_call("p", "c", CALL_REQUEST)
            for paused in (first, second, first):
                first.is_paused, second.is_paused = paused is first, paused is second
                await client.run_call("p", "c", CALL_REQUEST)
            [channel] = client._router._channels.values()
            assert channel._replacement_count == 0

    run_with_timeout(run_test)


def test_request_outlasts_the_discovery_of_an_earlier_one():
    async def run_test():
        async with (
            start_gateway() as gateway,
            AsyncClient(gateway.url, retry_timeout_s=6) as client,
        ):
            gateway.handshake = b"HTTP/1.1 502 Bad Gateway\r\n\r\n"
            earlier = asyncio.create_task(client.run_call("p", "a", CALL_REQUEST))
            await wait_until(lambda: len(gateway.writers) >= 45 or earlier.done())
            later = asyncio.create_task(client.run_call("p", "b", CALL_REQUEST))
            with pytest.raises(UnavailableError):
                await earlier
            gateway.handshake = UPGRADE_RESPONSE
            assert (await later).is_final

    run_with_timeout(run_test)
