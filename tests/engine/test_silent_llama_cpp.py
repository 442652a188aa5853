"""A test request can overflow the cache that the slots of llama.cpp share."""

import asyncio
import json
from itertools import count
from unittest.mock import AsyncMock, Mock

import pytest

from plas.engine.adapter import health
from plas.engine.adapter.client import ServerError
from plas.engine.adapter.discovery import ModelMismatchError
from plas.engine.adapter.gauges import poll_llama_slots
from plas.engine.adapter.open_requests import TOKEN_TIMEOUT_S
from plas.protocol.segments import pack_segment
from tests.engine.helpers import TIMEOUT_S
from tests.engine.server_harness import CONTEXT_TOKENS, Harness
from tests.engine.test_server_progress import UNLIMITED


def check_silent_server(monkeypatch, state, check_count=1, prompt_sizes=(10,), probe_results=()):
    """Return the mocks of `send_canary` and `_record_step_time`. `state` is that of `/slots`."""

    async def fetch_slots(_path):
        if state == "disabled":
            raise ServerError("not supported", 501)
        slot = {"is_processing": state != "idle", "id_task": 3}
        if state == "counting the prompt":
            slot["n_prompt_tokens_processed"] = next(times)
        return json.dumps([slot | {"next_token": [{"n_decoded": next(token_counts)}]}])

    token_counts, times = count(1, int(state == "decoding")), count(1000)
    harness = Harness("llama.cpp", max_num_seqs=4)
    for index, prompt_tokens in enumerate(prompt_sizes):
        harness.dispatch_call(index, is_streaming=False, prompt=pack_segment(index, prompt_tokens))
        harness.advance_time(10)
    monkeypatch.setattr(health, "PROBE_INTERVAL_S", 0.001)
    monkeypatch.setattr(health, "send_canary", canary := AsyncMock(side_effect=ServerError("full")))
    monkeypatch.setattr(health, "CANARY_TIMEOUT_S", 0.0)
    monkeypatch.setattr(health, "SILENCE_TIMEOUT_S", 0.0)
    probe_results = [*probe_results, *[None] * (check_count - 1), ModelMismatchError("end")]
    monkeypatch.setattr(health, "fetch_model", AsyncMock(side_effect=probe_results))
    host = Mock(clock=Mock(get_time=times.__next__, time_scale=1.0), count_cell_engines=lambda: 2)
    fields = {"info": harness.info, "model": Mock(), "stall_timeout_s": 8.0}
    monkeypatch.setattr(health.CircuitBreaker, "_record_step_time", record_step_time := Mock())

    async def wait_for_fault():
        breaker = health.CircuitBreaker(host, harness.engine, Mock(fetch=fetch_slots), **fields)
        await asyncio.wait_for(breaker.wait_for_fault(), TIMEOUT_S)

    asyncio.run(wait_for_fault())
    return canary, record_step_time


@pytest.mark.parametrize("state", ["decoding", "prefilling", "idle", "disabled"])
def test_silent_server_gets_a_canary_only_if_no_slot_is_busy(monkeypatch, state):
    canary, record_step_time = check_silent_server(monkeypatch, state)
    assert canary.called == (state in ("idle", "disabled"))
    assert record_step_time.called == (state == "decoding")


@pytest.mark.parametrize(
    ("state", "prompt_sizes", "probe_result", "expects_canary"),
    [
        ("disabled", [90_000], None, False),
        ("disabled", [90_000], ServerError("timeout"), True),
        ("disabled", [90_000, 10], None, True),
        ("idle", [90_000], None, True),
    ],
)
def test_server_without_the_slots_endpoint_gets_no_canary_beside_one_large_request(
    monkeypatch, state, prompt_sizes, probe_result, expects_canary
):
    canary, _ = check_silent_server(monkeypatch, state, 1, prompt_sizes, [probe_result])
    assert canary.called == expects_canary


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a hung server would collect calls")
def test_server_without_the_slots_endpoint_gets_no_canary_beside_several_requests(monkeypatch):
    prompt_sizes = [CONTEXT_TOKENS // 2 - 100] * 2
    canary, _ = check_silent_server(
        monkeypatch, "disabled", prompt_sizes=prompt_sizes, probe_results=[None]
    )
    assert not canary.called


@pytest.mark.parametrize("state", ["decoding", "counting the prompt", "hung"])
def test_busy_slot_replaces_the_canary_only_while_its_counts_change(monkeypatch, state):
    canary, _ = check_silent_server(monkeypatch, state, check_count=3)
    assert canary.called == (state == "hung")


@pytest.mark.parametrize("tokens_per_s", [0, 1])
def test_busy_slot_confirms_a_request_only_while_its_counts_change(tokens_per_s):
    async def fetch_slots(_path):
        output = {"n_decoded": 5 + int(tokens_per_s * harness.now)}
        return json.dumps([{"is_processing": True, "next_token": [output]}])

    harness, client = Harness("llama.cpp"), Mock(fetch=fetch_slots)
    harness.dispatch_call(0, is_streaming=False, sampling=UNLIMITED)
    while harness.now < 2 * TOKEN_TIMEOUT_S:
        harness.advance_time(60)
        asyncio.run(poll_llama_slots(client, harness.engine.requests, lambda: harness.now))
    assert bool(harness.open_requests) == bool(tokens_per_s)
