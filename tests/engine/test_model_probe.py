"""The probe of `/v1/models` reaches the current server, and delays a result at most once."""

import asyncio
import contextlib
import json
from itertools import count
from unittest.mock import AsyncMock, Mock

import pytest

from plas.engine.adapter import health
from plas.engine.adapter.chunks import Completion
from plas.engine.adapter.client import ServerClient, ServerError
from plas.engine.adapter.discovery import Model, fetch_model
from tests.engine.helpers import TIMEOUT_S
from tests.engine.server_harness import Harness

MODELS = [Model("m")]


def create_breaker():
    harness, host = Harness(), Mock(clock=Mock(get_time=lambda: 0.0, time_scale=1.0))
    return health.CircuitBreaker(
        host, harness.engine, Mock(), info=harness.info, model=Mock(), stall_timeout_s=8.0
    )


def test_probe_reaches_the_server_that_gets_new_connections():
    models = ["old", "new"]

    async def serve_connection(reader, writer):
        body = json.dumps({"data": [{"id": models.pop(0)}]})
        response = f"HTTP/1.1 200 OK\r\nContent-Length: {len(body)}\r\n\r\n{body}"
        with contextlib.closing(writer), contextlib.suppress(EOFError, ConnectionError):
            while await reader.readuntil(b"\r\n\r\n"):
                writer.write(response.encode())

    async def send_probes():
        async with await asyncio.start_server(serve_connection, "127.0.0.1", 0) as server:
            client = ServerClient(f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}", None)
            with contextlib.closing(client.pool):
                return [(await fetch_model(client)).id for _ in range(2)]

    assert asyncio.run(send_probes()) == ["old", "new"]


def test_result_does_not_wait_for_the_probe_of_another(monkeypatch):
    barrier = asyncio.Barrier(2)

    async def answer_probe(*_):
        await barrier.wait()
        return MODELS

    monkeypatch.setattr(health, "fetch_models", probe := AsyncMock(side_effect=answer_probe))

    async def check_completions():
        breaker = create_breaker()
        async with asyncio.timeout(TIMEOUT_S):
            await asyncio.gather(*(breaker.find_wrong_model(Completion()) for _ in range(2)))

    asyncio.run(check_completions())
    assert probe.call_count == 2


@pytest.mark.parametrize(
    ("answered_at", "models", "probe_count"),
    [(-1.0, MODELS, 1), (0.0, MODELS, 2), (-1.0, [Model("other")], 2)],
)
def test_probe_that_has_found_the_model_since_the_first_output_suffices(
    monkeypatch, answered_at, models, probe_count
):
    monkeypatch.setattr(health, "fetch_models", probe := AsyncMock(return_value=models))

    async def check_completion():
        await (breaker := create_breaker()).refresh_model_list()
        return await breaker.find_wrong_model(Completion(), answered_at=answered_at)

    assert (asyncio.run(check_completion()) is None) == (models is MODELS)
    assert probe.call_count == probe_count


@pytest.mark.parametrize("is_answered", [False, True])
@pytest.mark.parametrize("models", [MODELS, [Model("other")]])
@pytest.mark.parametrize("answered_at", [-1.0, 0.0])
def test_result_uses_an_early_probe_that_follows_its_first_output(
    monkeypatch, answered_at, models, is_answered
):
    monkeypatch.setattr(health, "fetch_models", probe := AsyncMock(return_value=models))

    async def check_completion():
        (breaker := create_breaker()).start_model_probe()
        if is_answered:
            await breaker._early_probe[1]
        return await breaker.find_wrong_model(Completion(), answered_at=answered_at)

    assert (asyncio.run(check_completion()) is None) == (models is MODELS)
    assert probe.call_count == (1 if answered_at < 0 else 2)


@pytest.mark.parametrize("is_unloaded", [False, True])
def test_result_applies_the_variants_of_an_early_probe_unless_they_are_outdated(
    monkeypatch, is_unloaded
):
    model_lists = [[*MODELS, Model("adapter")], MODELS]
    monkeypatch.setattr(health, "fetch_models", AsyncMock(side_effect=model_lists))

    async def list_variants():
        breaker = create_breaker()
        breaker._host.clock.get_time = count().__next__
        breaker.start_model_probe()
        await breaker._early_probe[1]
        if is_unloaded:
            await breaker.refresh_model_list()
        await breaker.find_wrong_model(Completion(), answered_at=-1.0)
        return list(breaker._info.variants)

    assert asyncio.run(list_variants()) == ([] if is_unloaded else ["adapter"])


def test_failed_early_probe_does_not_vouch_for_a_result(monkeypatch):
    results = [ServerError("reset"), [Model("other")]]
    monkeypatch.setattr(health, "fetch_models", AsyncMock(side_effect=results))

    async def check_completion():
        (breaker := create_breaker()).start_model_probe()
        await breaker._early_probe[1]
        return await breaker.find_wrong_model(Completion(), answered_at=-1.0)

    assert asyncio.run(check_completion()) is not None


def test_result_after_a_hung_probe_gets_its_own(monkeypatch):
    timeout = ServerError("timeout")
    timeout.__cause__ = TimeoutError()
    monkeypatch.setattr(health, "fetch_models", probe := AsyncMock(side_effect=[timeout, MODELS]))

    async def check_completions():
        breaker = create_breaker()
        for _ in range(2):
            await breaker.find_wrong_model(Completion())

    asyncio.run(check_completions())
    assert probe.call_count == 2


def test_results_share_a_probe_that_starts_after_them_and_outlasts_a_cancellation(monkeypatch):
    is_started, can_answer = asyncio.Event(), asyncio.Event()

    async def answer_probe(*_):
        is_started.set()
        await can_answer.wait()
        return MODELS

    monkeypatch.setattr(health, "fetch_models", probe := AsyncMock(side_effect=answer_probe))

    async def check_completions():
        breaker = create_breaker()
        async with asyncio.timeout(TIMEOUT_S), asyncio.TaskGroup() as group:
            group.create_task(breaker.find_wrong_model(Completion()))
            await is_started.wait()
            tasks = [group.create_task(breaker.find_wrong_model(Completion())) for _ in range(20)]
            await asyncio.sleep(0)
            tasks[0].cancel()
            can_answer.set()
        assert not any(task.cancelled() for task in tasks[1:])

    asyncio.run(check_completions())
    assert probe.call_count == 2


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="only the probe shows another model")
def test_slow_probe_does_not_delay_a_result(monkeypatch):
    monkeypatch.setattr(health, "fetch_models", lambda *_: asyncio.Event().wait())

    async def check_completion():
        await asyncio.wait_for(create_breaker().find_wrong_model(Completion()), 0.1)

    asyncio.run(check_completion())
