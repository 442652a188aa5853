"""Many native requests on one upgraded connection."""

import json
import random
import socket
import threading
import time

import msgspec
import pytest
import zstandard

from plas.client import CallRequest
from plas.client.compression import CallEncoder
from plas.gateway.multiplex import MAX_UNSENT_BYTES
from plas.protocol import calls
from plas.protocol.chat import decompress_content
from plas.protocol.multiplex import (
    COMPRESSION_HEADER,
    MAX_BATCH_BYTES,
    UPLOAD_NOTICE,
    CompressedSpan,
    ConnectionId,
    Request,
    Response,
    encode_frame,
)
from tests.http.background import TIMEOUT_S, wait_until

UPGRADE = b"GET /v1/multiplex HTTP/1.1\r\nConnection: Upgrade\r\nUpgrade: plas-multiplex\r\n\r\n"
CALL = "/v1/programs/p/calls/c?wait_s=60"
TEXT = random.Random(0).randbytes(1000).hex()
FRAME = zstandard.compress(TEXT.encode())


@pytest.fixture
def channel(scripted):
    with socket.create_connection(("127.0.0.1", scripted.port), TIMEOUT_S) as client:
        channel = client.makefile("rwb")
    with channel:
        send_bytes(channel, UPGRADE)
        assert channel.readline().startswith(b"HTTP/1.1 101")
        assert COMPRESSION_HEADER in list(iter(channel.readline, b"\r\n"))
        yield channel


def send_bytes(channel, data):
    channel.write(data)
    channel.flush()


def read_frame(channel):
    payload = channel.read(int.from_bytes(channel.read(4)))
    return msgspec.msgpack.decode(payload, type=list[Response])


def test_responses_come_in_any_order_with_their_retry_delay(scripted, channel):
    requests = [Request(1, "GET", CALL, "t1", b""), Request(2, "GET", CALL, "", b"")]
    send_bytes(channel, encode_frame(requests))
    first, second = (scripted.owner.receive(calls.GetCall) for _ in range(2))
    assert (first.tenant, second.tenant) == ("t1", "default")
    scripted.owner.send_error(second, "program_rejected", 1.5)
    (response,) = read_frame(channel)
    assert (response.request_id, response.status, response.retry_after_ms) == (2, 429, 1500)
    scripted.owner.send_call(first, text="done")
    (response,) = read_frame(channel)
    assert (response.request_id, json.loads(response.body)["output"]["content"]) == (1, "done")


@pytest.mark.parametrize("field", ["method", "target", "tenant"])
def test_long_head_gets_431_and_the_connection_continues(scripted, channel, field):
    request = Request(1, "GET", CALL, "", b"")
    setattr(request, field, "/v1/programs/" + "%C3%A9" * 20_000)
    send_bytes(channel, encode_frame([request, Request(2, "GET", CALL, "", b"")]))
    assert [(item.request_id, item.status) for item in read_frame(channel)] == [(1, 431)]
    scripted.owner.send_call(scripted.owner.receive(calls.GetCall))
    assert [(item.request_id, item.status) for item in read_frame(channel)] == [(2, 200)]


def test_heads_of_a_frame_share_a_limit(channel):
    requests = [Request(index, "GET", "/" * 60_000, "", b"") for index in range(20)]
    payload = msgspec.msgpack.encode(requests)
    send_bytes(channel, len(payload).to_bytes(4) + payload)
    assert [response.status for response in read_frame(channel)] == [404] * 17 + [431] * 3


def test_empty_frame_is_answered(channel):
    send_bytes(channel, encode_frame([]))
    assert read_frame(channel) == []


@pytest.mark.parametrize("tools", [None, [{"type": "function", "function": {"name": "f"}}]])
def test_compressed_call_equals_the_plain_one(scripted, channel, tools):
    request = CallRequest([{"role": "user", "content": TEXT}], max_tokens=5, tools=tools)
    body, span = CallEncoder().encode_call(request)
    plain_request = Request(2, "PUT", CALL, "", msgspec.json.encode(request))
    send_bytes(channel, encode_frame([Request(1, "PUT", CALL, "", body, span), plain_request]))
    compressed, plain = (scripted.owner.receive(calls.Submit) for _ in range(2))
    assert (compressed.content == span.frame) == (tools is None)
    assert decompress_content(compressed.content) == decompress_content(plain.content)
    assert (compressed.body_mac, compressed.segments) == (plain.body_mac, plain.segments)


@pytest.mark.parametrize(
    ("body_bytes", "frame", "status"),
    [
        (0, b"", 400),
        (0, FRAME[:-1], 400),
        (0, FRAME + b"x", 400),
        (0, zstandard.compress(bytes(1 << 20)), 400),
        (0, zstandard.ZstdCompressor(write_content_size=False).compress(TEXT.encode()), 400),
        ((32 << 20) - 1, FRAME, 413),
    ],
    ids=["empty", "truncated", "extended", "ratio", "undeclared", "limit"],
)
def test_invalid_compressed_span_is_refused(channel, body_bytes, frame, status):
    request = Request(1, "PUT", CALL, "", bytes(body_bytes), CompressedSpan(0, frame))
    send_bytes(channel, encode_frame([request]))
    (response,) = read_frame(channel)
    assert response.status == status
    assert status == 413 or b"zstd frame" in response.body


def test_invalid_requests_fail_alone(channel):
    requests = [
        Request(1, "PUT", CALL, "", bytes(33 << 20)),
        Request(2, "POST", "/v1/chat/completions", "", b"{}"),
        Request(3, "GET", CALL, "a\x1fb", b""),
    ]
    send_bytes(channel, encode_frame(requests))
    assert [response.status for response in read_frame(channel)] == [413, 404, 400]


@pytest.mark.parametrize("frame", [b"\xff\xff\xff\xff", b"\x00\x00\x00\x01\xc1"])
def test_invalid_frame_closes_the_connection_and_releases_its_requests(scripted, channel, frame):
    send_bytes(channel, encode_frame([Request(i, "GET", CALL, "", b"") for i in range(5000)]))
    wait_until(lambda: scripted.gateway.owners.capacity.pending_count == 5000)
    send_bytes(channel, frame)
    wait_until(lambda: scripted.gateway.owners.capacity.pending_count == 0)
    assert scripted.gateway.server.buffered_bytes == 0
    assert scripted.send("GET", "/v1/multiplex").read_error() == (400, "upgrade_required")


def test_large_responses_become_503_while_the_client_does_not_read(scripted, channel):
    send_bytes(channel, encode_frame([Request(i, "GET", CALL, "", b"") for i in range(100)]))
    for _ in range(100):
        scripted.owner.send_call(scripted.owner.receive(calls.GetCall), text="x" * (1 << 20))
    wait_until(lambda: scripted.gateway.owners.capacity.pending_count == 0)
    assert scripted.gateway.server.unsent_bytes < MAX_UNSENT_BYTES + (2 << 20)
    responses = []
    while len(responses) < 100:
        responses += read_frame(channel)
    assert {(item.status, item.retry_after_ms) for item in responses} == {(200, 0), (503, 500)}


def test_slow_upload_is_reported_to_a_client_that_takes_notices(scripted):
    with socket.create_connection(("127.0.0.1", scripted.port), TIMEOUT_S) as client:
        channel = client.makefile("rwb")
    with channel:
        send_bytes(channel, UPGRADE[:-2] + b"Plas-Multiplex-Notices: 1\r\n\r\n")
        list(iter(channel.readline, b"\r\n"))
        frame = encode_frame([Request(1, "PUT", CALL, "", bytes(1000))])
        send_bytes(channel, frame[:100])
        wait_until(lambda: scripted.gateway.server.buffered_bytes == 100)
        time.sleep(0.3)
        send_bytes(channel, frame[100:200])
        assert read_frame(channel) == [UPLOAD_NOTICE]


def test_frames_of_a_client_that_left_during_a_pause_do_not_run(scripted, channel):
    is_paused, is_resumed = threading.Event(), threading.Event()
    scripted.gateway.owners._loop.call_soon_threadsafe(
        lambda: (is_paused.set(), is_resumed.wait(TIMEOUT_S))
    )
    is_paused.wait()
    send_bytes(channel, encode_frame([Request(1, "DELETE", "/v1/programs/p", "", b"")]))
    last_request_id = scripted.gateway.owners._last_request_id
    connection_count = len(scripted.gateway.server.connections)
    channel.close()
    is_resumed.set()
    wait_until(lambda: len(scripted.gateway.server.connections) < connection_count)
    assert scripted.gateway.owners._last_request_id == last_request_id


def test_requests_carry_the_id_of_their_connection(scripted):
    with socket.create_connection(("127.0.0.1", scripted.port), TIMEOUT_S) as client:
        channel = client.makefile("rwb")
    with channel:
        send_bytes(channel, UPGRADE[:-2] + b"Plas-Multiplex-Connection: 7 3\r\n\r\n")
        list(iter(channel.readline, b"\r\n"))
        for method, target, body, request_type in (
            ("PUT", CALL, b'{"messages": [{"role": "user", "content": "a"}]}', calls.Submit),
            ("DELETE", "/v1/programs/p", b"", calls.DeleteProgram),
        ):
            send_bytes(channel, encode_frame([Request(1, method, target, "", body)]))
            request = scripted.owner.receive(request_type)
            assert request.connection_id == ConnectionId(7, 3)
            scripted.owner.send_error(request, "connection_replaced")
            assert [response.status for response in read_frame(channel)] == [503]


def test_later_owner_gets_a_request_only_from_a_client_that_still_waits(scripted):
    with socket.create_connection(("127.0.0.1", scripted.port), TIMEOUT_S) as client:
        channel = client.makefile("rwb")
    with channel:
        send_bytes(channel, UPGRADE[:-2] + b"Plas-Multiplex-Connection: 7 0\r\n\r\n")
        list(iter(channel.readline, b"\r\n"))
        requests = [
            Request(1, "DELETE", "/v1/programs/p", "", b""),
            Request(2, "GET", CALL, "", b""),
        ]
        send_bytes(channel, encode_frame(requests))
        scripted.owner.receive(calls.DeleteProgram)
        scripted.owner.receive(calls.GetCall)
        scripted.standby.acquire_shard(2)
        scripted.standby.receive(calls.GetCall)
        assert [(item.request_id, item.status) for item in read_frame(channel)] == [(1, 503)]


def test_backlog_of_small_frames_is_reported_as_an_upload(scripted):
    with socket.create_connection(("127.0.0.1", scripted.port), TIMEOUT_S) as client:
        channel = client.makefile("rwb")
    with channel:
        send_bytes(channel, UPGRADE[:-2] + b"Plas-Multiplex-Notices: 1\r\n\r\n")
        list(iter(channel.readline, b"\r\n"))
        frame = encode_frame([Request(1, "GET", CALL, "", b"")])
        send_bytes(channel, frame[:10])
        wait_until(lambda: scripted.gateway.server.buffered_bytes == 10)
        time.sleep(0.3)
        send_bytes(channel, frame[10:] + frame[:10])
        assert read_frame(channel) == [UPLOAD_NOTICE]


def test_backlog_of_requests_is_answered_in_small_frames(channel):
    request_count, body = 8000, bytes(2048)
    data = encode_frame([Request(index, "PUT", "/", "", body) for index in range(request_count)])
    sender = threading.Thread(target=send_bytes, args=(channel, data))
    sender.start()
    frame_lengths = []
    while sum(frame_lengths) < request_count:
        frame_lengths.append(len(read_frame(channel)))
    sender.join()
    assert max(frame_lengths) * len(body) <= 2 * MAX_BATCH_BYTES
