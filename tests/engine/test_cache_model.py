"""The evictions that the adapter reports, from KV events and from its LRU model."""

import asyncio
from types import SimpleNamespace

import msgspec
import pytest
import zmq

from plas.engine.adapter.cache_model import CacheModel
from plas.engine.adapter.chunks import Usage
from plas.engine.adapter.kv_events import AllBlocksCleared, BlockRemoved, BlockStored
from plas.engine.adapter.subscriber import receive_kv_events
from plas.protocol.engines import EngineStatus
from plas.protocol.segments import pack_segment
from tests.engine.server_harness import Harness

PROMPT_TOKENS = 30_000


@pytest.fixture
def harness():
    return Harness(max_num_seqs=32, cache_tokens=3 * PROMPT_TOKENS)


def run_call(harness, index, block_hashes=()):
    harness.now += 1
    harness.dispatch_call(index, prompt=pack_segment(index, PROMPT_TOKENS))
    session_id = harness.open_requests[index]["session_id"]
    send_event(harness, BlockStored(list(block_hashes), 16, "GPU", session_id=session_id))
    harness.generate_tokens(index, 1)
    harness.complete_request(index, Usage(PROMPT_TOKENS, 1))


def send_event(harness, event):
    harness.engine.accept_kv_events([event], harness.now)


def list_programs(harness):
    statuses = harness.list_reports(EngineStatus)
    return [program_id for status in statuses for _, program_id in status.evicted_programs]


def test_without_events_the_least_recently_used_context_is_evicted(harness):
    for index in range(5):
        run_call(harness, index)
    assert list_programs(harness) == ["p0", "p1"]


def test_events_replace_the_model_until_some_are_lost(harness):
    for index in range(4):
        run_call(harness, index, [10 * index, 10 * index + 1])
    assert not list_programs(harness)
    send_event(harness, BlockRemoved([31, 30], "GPU"))
    assert list_programs(harness) == ["p3"]
    harness.engine.accept_kv_events(None, harness.now)
    for index in (4, 5):
        run_call(harness, index)
    assert list_programs(harness)[-1] == "p1"


def test_reset_of_the_cache_evicts_every_program(harness):
    run_call(harness, 0, [1])
    run_call(harness, 1)
    send_event(harness, AllBlocksCleared())
    assert list_programs(harness) == ["p0", "p1"]


def test_blocks_of_a_sliding_window_are_ignored(harness):
    run_call(harness, 0, [1])
    send_event(harness, BlockStored([1], 16, "GPU", 1, "sliding_window"))
    send_event(harness, BlockRemoved([1], "GPU", 1))
    assert not list_programs(harness)


def test_context_in_host_memory_counts_as_cached(harness):
    send_event(harness, BlockStored([99], 16, "CPU"))
    run_call(harness, 0, [1, 2, 3])
    run_call(harness, 1, [11])
    send_event(harness, BlockStored([1, 2], 16, "CPU"))
    send_event(harness, BlockRemoved([3, 2, 1, 11], "GPU"))
    assert list_programs(harness) == ["p1"]
    send_event(harness, BlockRemoved([2], "CPU"))
    assert list_programs(harness) == ["p1", "p0"]


def test_shared_prompt_is_counted_once(harness):
    for index in range(24):
        prompt = pack_segment(99, PROMPT_TOKENS) + pack_segment(index, 10)
        harness.dispatch_call(index, prompt=prompt)
    status = harness.list_reports(EngineStatus)[-1]
    assert (status.running_count, status.used_cache_tokens) == (24, PROMPT_TOKENS + 240)
    assert status.unshared_ratio == pytest.approx(1 / 24, rel=0.01)


def test_subscriber_reports_gaps_and_stops_at_an_unknown_format():
    event = {"type": "BlockRemoved", "block_hashes": [b"hash", 1 << 63], "medium": "GPU"}
    payloads = {0: [0.0, [event], 0], 2: [0.0, [event]], 3: [0.0, [["BlockRemoved", [1]]]]}
    delivered = []

    async def publish(socket, port):
        task = asyncio.create_task(receive_kv_events(f"tcp://127.0.0.1:{port}", delivered.append))
        while not socket.poll(0):  # The subscription arrives as a message.
            await asyncio.sleep(0.01)
        for number, payload in payloads.items():
            count = len(delivered)
            socket.send_multipart([b"", number.to_bytes(8), msgspec.msgpack.encode(payload)])
            while len(delivered) == count:
                await asyncio.sleep(0.01)
        await task

    with zmq.Context() as context, context.socket(zmq.XPUB) as socket:
        asyncio.run(publish(socket, socket.bind_to_random_port("tcp://127.0.0.1")))
    expected = [BlockRemoved([b"hash", 1 << 63], "GPU")]
    assert delivered == [expected, None, expected, None]


@pytest.mark.parametrize("server_tokens", [6000, 300_000])
def test_prompts_of_one_tenant_do_not_set_the_token_ratio(server_tokens):
    cache = CacheModel(1000)
    for _ in range(50):
        cache.record_prompt_tokens(SimpleNamespace(tenant="a", prompt_tokens=20_000), 22_000)
        cache.record_prompt_tokens(SimpleNamespace(tenant="b", prompt_tokens=60_000), server_tokens)
    assert cache.token_ratio == pytest.approx(1.1, abs=0.02)
