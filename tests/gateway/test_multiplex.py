"""Many native requests on one upgraded connection."""

import json
import socket

import msgspec
import pytest

from plas.gateway.multiplex import MAX_UNSENT_BYTES
from plas.protocol import calls
from plas.protocol.multiplex import Request, Response, encode_frame
from tests.http.background import TIMEOUT_S, wait_until

UPGRADE = b"GET /v1/multiplex HTTP/1.1\r\nConnection: Upgrade\r\nUpgrade: plas-multiplex\r\n\r\n"
CALL = "/v1/programs/p/calls/c?wait_s=60"


@pytest.fixture
def channel(scripted):
    with socket.create_connection(("127.0.0.1", scripted.port), TIMEOUT_S) as client:
        channel = client.makefile("rwb")
    with channel:
        send_bytes(channel, UPGRADE)
        assert channel.readline().startswith(b"HTTP/1.1 101")
        while channel.readline().strip():
            pass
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


def test_empty_frame_is_answered(channel):
    send_bytes(channel, encode_frame([]))
    assert read_frame(channel) == []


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
    wait_until(lambda: scripted.gateway.owners.pending_count == 5000)
    send_bytes(channel, frame)
    wait_until(lambda: scripted.gateway.owners.pending_count == 0)
    assert scripted.gateway.server.buffered_bytes == 0
    assert scripted.send("GET", "/v1/multiplex").read_error() == (400, "upgrade_required")


def test_large_responses_become_503_while_the_client_does_not_read(scripted, channel):
    send_bytes(channel, encode_frame([Request(i, "GET", CALL, "", b"") for i in range(100)]))
    for _ in range(100):
        scripted.owner.send_call(scripted.owner.receive(calls.GetCall), text="x" * (1 << 20))
    wait_until(lambda: scripted.gateway.owners.pending_count == 0)
    assert scripted.gateway.server.unsent_bytes < MAX_UNSENT_BYTES + (2 << 20)
    responses = []
    while len(responses) < 100:
        responses += read_frame(channel)
    assert {(item.status, item.retry_after_ms) for item in responses} == {(200, 0), (503, 500)}
