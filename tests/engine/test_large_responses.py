"""A host reads few large responses at once, decodes them in steps, and keeps them compressed."""

import asyncio
import errno
import json
import os
import socket
import struct
import tracemalloc
from contextlib import closing, suppress
from unittest.mock import Mock

import msgspec
import pytest
import uvloop
from hypothesis import given, settings
from hypothesis import strategies as st

from plas.engine.adapter import input_spool, token_collector
from plas.engine.adapter.chunks import Choice, Chunk, Delta
from plas.engine.adapter.client import ServerClient, ServerError
from plas.engine.adapter.input_spool import InputSpool
from plas.engine.adapter.token_collector import TokenCollector
from plas.engine.host import response_gate
from plas.engine.host.response_gate import (
    MAX_OPEN_RESPONSE_COUNT,
    MIN_LARGE_BYTES,
    Permit,
    ResponseGate,
)
from plas.engine.host.server import EngineHost
from plas.protocol.engines import LOGPROBS_CHANNEL, TEXT_CHANNEL, Finished, Progress
from plas.protocol.sampling import Sampling
from plas.protocol.token_data import decode_token_data
from tests.engine.test_connection import build_response, connect_client
from tests.engine.test_report_budgets import Owner
from tests.http.background import TIMEOUT_S

CONTENT = "x" * (2 << 20)
DOCUMENT = json.dumps({"choices": [{"message": {"content": CONTENT}, "finish_reason": "length"}]})


def build_chunk(entries):
    logprobs = json.dumps({"content": entries}, indent=1).encode()
    return Chunk([Choice(logprobs=msgspec.Raw(logprobs))])


async def request_completion(client, permit, on_chunk):
    with closing(permit):
        await client.stream_completion(b"{}", on_chunk, permit=permit)


def test_responses_that_end_together_are_buffered_and_decoded_a_few_at_a_time(monkeypatch):
    monkeypatch.setattr(response_gate, "CHECK_INTERVAL_S", TIMEOUT_S)
    response_count, events = 4 * MAX_OPEN_RESPONSE_COUNT, []

    async def request_completions():
        gate = ResponseGate()
        permits = {Permit(gate) for _ in range(response_count)}

        def record_chunk(chunk):
            assert chunk.choices[0].message.content == CONTENT
            buffered_count = sum(item.received_bytes > 2 * MIN_LARGE_BYTES for item in permits)
            assert buffered_count <= events.count("chunk") + MAX_OPEN_RESPONSE_COUNT
            events.append("chunk")
            asyncio.get_running_loop().call_soon(events.append, "callback")

        async with connect_client([build_response(DOCUMENT)] * response_count) as client:
            await asyncio.gather(*(request_completion(client, p, record_chunk) for p in permits))

    asyncio.run(asyncio.wait_for(request_completions(), TIMEOUT_S))
    assert events == ["chunk", "callback"] * response_count


def test_stalled_responses_do_not_block_the_others():
    async def request_behind_stalled_responses():
        gate, chunks = ResponseGate(), []
        for _ in range(MAX_OPEN_RESPONSE_COUNT):
            Permit(gate).limit_reading(Mock(), MIN_LARGE_BYTES)
        async with connect_client([build_response(DOCUMENT)]) as client:
            await request_completion(client, Permit(gate), chunks.append)
        return len(chunks)

    assert asyncio.run(asyncio.wait_for(request_behind_stalled_responses(), TIMEOUT_S)) == 1


def test_stalled_server_cannot_fill_the_host_with_partial_responses(monkeypatch):
    monkeypatch.setattr(response_gate, "CHECK_INTERVAL_S", 0.001)

    async def count_started_responses():
        gate, readers = ResponseGate(), [Mock() for _ in range(50)]
        for reader in readers:
            Permit(gate, server_index=1).limit_reading(reader, 8 << 20)
        Permit(gate, server_index=2).limit_reading(other_reader := Mock(), MIN_LARGE_BYTES)
        while not other_reader.resume_reading.called:
            await asyncio.sleep(0.001)
        return sum(reader.resume_reading.called for reader in readers)

    assert asyncio.run(asyncio.wait_for(count_started_responses(), TIMEOUT_S)) <= 18


@pytest.mark.parametrize("other_fields", [{"server_index": 1}, {"tenant": "other"}])
def test_response_of_another_server_or_tenant_passes_a_backlog(other_fields):
    async def release_one_permit():
        gate = ResponseGate()
        permits = [Permit(gate) for _ in range(10 * MAX_OPEN_RESPONSE_COUNT)]
        for permit in permits:
            permit.limit_reading(Mock(), MIN_LARGE_BYTES)
        Permit(gate, **other_fields).limit_reading(other_reader := Mock(), MIN_LARGE_BYTES)
        assert not other_reader.resume_reading.called
        permits[0].close()
        assert other_reader.resume_reading.called

    asyncio.run(release_one_permit())


def test_large_response_waits_in_its_server_while_the_gate_is_blocked():
    async def request_while_blocked():
        is_blocked, chunks = Mock(return_value=True), []
        permit = Permit(ResponseGate(is_blocked))
        async with connect_client([build_response(DOCUMENT)]) as client:
            task = asyncio.create_task(request_completion(client, permit, chunks.append))
            while is_blocked.call_count < 3:
                await asyncio.sleep(0.01)
            assert permit.received_bytes < 2 * MIN_LARGE_BYTES
            is_blocked.return_value = False
            await task
        return len(chunks)

    assert asyncio.run(asyncio.wait_for(request_while_blocked(), TIMEOUT_S)) == 1


def test_open_stream_keeps_its_log_probabilities_compressed():
    collector = TokenCollector()
    tracemalloc.start()
    try:
        for index in range(2000):
            collector.add_chunk(build_chunk([{"token": f"{index} " * 500}]), False)
        size_bytes, _ = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert size_bytes < collector.size_bytes // 4


def test_encoded_result_releases_the_body_of_its_response():
    collector = TokenCollector()
    tracemalloc.start()
    try:
        collector.add_chunk(build_chunk([{"token": "a" * 2000}] * 2000), False)
        collector.encode_result()
        size_bytes, _ = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert size_bytes < collector.size_bytes // 4


@settings(derandomize=True, deadline=None)
@given(st.lists(st.lists(st.text(max_size=30), max_size=4)), st.integers(0, 20))
def test_collector_returns_its_entries_from_any_offset(token_lists, offset):
    collector, entries = TokenCollector(), []
    with pytest.MonkeyPatch.context() as patches:
        patches.setattr(token_collector, "BLOCK_BYTES", 200)
        patches.setattr(token_collector, "STEP_BYTES", 100)
        for tokens in token_lists:
            entries += (new_entries := [{"token": token} for token in tokens])
            collector.add_chunk(build_chunk(new_entries), False)
            encoded = collector.encode_values(LOGPROBS_CHANNEL, offset)
            assert b"\n" not in encoded and json.loads(encoded) == entries[offset:]
        stored_entries = decode_token_data(collector.encode_result()).logprobs
        assert json.loads(collector.encode_values(LOGPROBS_CHANNEL, offset)) == entries[offset:]
    assert [json.loads(bytes(entry)) for entry in stored_entries] == entries


@pytest.mark.parametrize("is_congested", [False, True])
def test_stream_omits_log_probabilities_on_a_congested_connection(is_congested):
    owner = Owner()
    owner.start_call(0, 1, sampling=Sampling(1000, returns_token_data=True))
    owner.group.report_streams(0.1)
    assert owner.take_streamed_ids() == [0]
    output = owner.harness.engine.requests.by_attempt[0].attempt.output
    output.tokens.add_chunk(build_chunk([{"token": "y"}]), False)
    owner.harness.send_delta(0, Delta("y"))
    owner.group.report_streams(0.2, is_congested)
    [progress] = owner.take_reports(Progress)
    channels = [TEXT_CHANNEL] if is_congested else [LOGPROBS_CHANNEL, TEXT_CHANNEL]
    assert [delta.channel for delta in progress.deltas] == channels
    owner.complete_call(0)
    [result] = owner.take_reports(Finished)
    assert list(map(bytes, decode_token_data(result.token_data).logprobs)) == [b'{"token":"y"}']


def test_host_states_the_size_of_deltas_that_wait_for_its_connection():
    host, connection = Mock(_ledger=None), Mock(is_write_paused=True)
    host._links.get_connection.return_value = connection
    owner = Owner()
    owner.start_call(0, len(CONTENT))
    owner.group.report_streams(0.1)
    owner.group.flush(0.1)
    EngineHost._send(host, (0, 0), owner.frames[-1])
    connection.send.assert_called_once_with(owner.frames[-1], len(CONTENT))


def test_reset_of_a_waiting_response_ends_its_request():
    async def send_and_reset(reader, writer):
        await reader.readuntil(b"\r\n\r\n")
        writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: 9999999\r\n\r\n{" + b" " * (1 << 20))
        while is_blocked.call_count < 2:
            await asyncio.sleep(0.01)
        linger = struct.pack("ii", 1, 0)
        writer.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, linger)
        writer.transport.abort()
        is_blocked.return_value = False

    async def request_until_reset():
        async with await asyncio.start_server(send_and_reset, "127.0.0.1", 0) as server:
            client = ServerClient(f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}", None)
            await request_completion(client, Permit(ResponseGate(is_blocked)), Mock())

    is_blocked = Mock(return_value=True)
    with pytest.raises(ServerError):
        uvloop.run(asyncio.wait_for(request_until_reset(), TIMEOUT_S))


@pytest.mark.parametrize("is_stream", [False, True])
def test_waiting_response_survives_the_send_timeout_of_its_server(monkeypatch, is_stream):
    monkeypatch.setattr(response_gate, "MAX_UNREAD_S", 0.0)
    content, chunks, is_blocked = "x" * (15 << 20), [], Mock(return_value=True)
    document = DOCUMENT.replace(CONTENT, content)

    async def send_and_close(reader, writer):
        await reader.readuntil(b"\r\n\r\n{}")
        writer.transport.set_write_buffer_limits(0)
        writer.write(build_response(f"data: {document}\n\n" if is_stream else document).encode())
        with suppress(TimeoutError):
            await asyncio.wait_for(writer.drain(), TIMEOUT_S / 2)
        writer.transport.abort()
        is_blocked.return_value = False

    async def request_while_blocked():
        async with await asyncio.start_server(send_and_close, "127.0.0.1", 0) as server:
            client = ServerClient(f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}", None)
            await request_completion(client, Permit(ResponseGate(is_blocked)), chunks.append)

    uvloop.run(asyncio.wait_for(request_while_blocked(), TIMEOUT_S))
    assert [chunk.choices[0].message.content == content for chunk in chunks] == [True]


@settings(max_examples=40, derandomize=True, deadline=None)
@given(st.binary(min_size=1, max_size=300), st.integers(0, 400), st.lists(st.booleans()))
def test_spool_keeps_the_order_of_its_input_despite_pauses_and_a_full_disk(
    data, disk_bytes, pauses
):
    received, write_at = bytearray(), os.pwrite

    def write_until_full(descriptor, block, offset):
        if offset >= disk_bytes:
            raise OSError(errno.ENOSPC, "the disk is full")
        return write_at(descriptor, block[: disk_bytes - offset], offset)

    async def read_through_spool(source):
        spool = InputSpool(source, asyncio.Semaphore())
        task = asyncio.create_task(spool.run(lambda: received.extend(spool.recv(5))))
        for is_paused in (True, *pauses, False):
            spool.set_paused(is_paused)
            await asyncio.sleep(0.001)
        await task

    sender, source = socket.socketpair()
    with sender, source, pytest.MonkeyPatch.context() as patch:
        patch.setattr(input_spool, "BLOCK_BYTES", 16)
        patch.setattr(input_spool, "os", Mock(pwrite=write_until_full, pread=os.pread))
        sender.sendall(data)
        sender.shutdown(socket.SHUT_WR)
        source.setblocking(False)
        asyncio.run(read_through_spool(source))
        assert received + source.recv(len(data)) == data
