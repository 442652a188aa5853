"""When a completion request ends, and that it is never sent twice."""

import asyncio
import contextlib
import json
import socket

import pytest

from plas.engine.adapter.client import (
    MAX_BUFFER_BYTES,
    MAX_RETRY_AFTER_S,
    ServerClient,
    ServerError,
)
from plas.engine.adapter.connection import Connection
from tests.engine.helpers import TIMEOUT_S

DOCUMENT = json.dumps({"choices": [{"message": {"content": "a"}, "finish_reason": "stop"}]})


@contextlib.asynccontextmanager
async def connect_client(responses):
    """Yield a client. Each request takes one of `responses`, and None closes the connection."""

    async def serve_connection(reader, writer):
        with contextlib.closing(writer), contextlib.suppress(EOFError, ConnectionError):
            while await reader.readuntil(b"{}") and (response := responses.pop(0)) is not None:
                writer.write(response.encode())
                if "Connection: close" in response:
                    break

    async with await asyncio.start_server(serve_connection, "127.0.0.1", 0) as server:
        client = ServerClient(f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}", None)
        with contextlib.closing(client.pool):
            yield client


def build_response(body):
    return f"HTTP/1.1 200 OK\r\nContent-Length: {len(body)}\r\n\r\n{body}"


def request_completions(responses, count):
    """Return the chunks of `count` consecutive requests."""
    chunks = []

    async def send_requests():
        async with connect_client(responses) as client, asyncio.timeout(TIMEOUT_S):
            for _ in range(count):
                await client.stream_completion(b"{}", chunks.append)

    asyncio.run(send_requests())
    return chunks


def test_completion_that_the_server_can_have_run_is_not_sent_again():
    responses = [build_response(DOCUMENT), None, build_response(DOCUMENT)]
    with pytest.raises(ServerError) as raised:
        request_completions(responses, 2)
    assert (raised.value.get_work_extent(), len(responses)) == ("unknown", 1)


@pytest.mark.parametrize(
    "last_event", ["[DONE]", '{"choices":null,"usage":{"prompt_tokens":1,"completion_tokens":1}}']
)
def test_stream_ends_at_its_last_event_although_the_connection_stays_open(last_event):
    events = ['{"choices":[{"delta":null,"finish_reason":"stop"}]}', last_event]
    response = "HTTP/1.1 200 OK\r\n\r\n" + "".join(f"data: {event}\n\n" for event in events)
    assert request_completions([response], 1)[0].choices[0].finish_reason == "stop"


def test_connection_probes_a_silent_server_so_that_a_half_open_one_ends(monkeypatch):
    send_request, options = Connection.send_request, []

    def record_options(connection, *arguments):
        get_option = connection._socket.getsockopt
        options.append(get_option(socket.SOL_SOCKET, socket.SO_KEEPALIVE))
        options.append(get_option(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE))
        return send_request(connection, *arguments)

    monkeypatch.setattr(Connection, "send_request", record_options)
    request_completions([build_response(DOCUMENT)], 1)
    assert options == [1, 10]


@pytest.mark.parametrize(
    "error",
    [
        {"error": {"message": "cause", "detail": None}},
        {"error": {"message": "cause", "detail": "more"}},
        {"detail": {"message": "cause"}},
        {"detail": "cause", "error": None},
    ],
)
def test_error_has_the_message_of_the_server(error):
    with pytest.raises(ServerError, match=r"^HTTP 400: cause$"):
        request_completions([build_response(json.dumps(error)).replace("200 OK", "400 Bad")], 1)


@pytest.mark.parametrize("is_completion", [False, True])
@pytest.mark.parametrize(("status", "message"), [(400, "HTTP 400: .*cause"), (200, "exceeds")])
def test_rejection_beyond_the_size_limit_keeps_its_status(is_completion, status, message):
    body = json.dumps({"message": "cause" + "a" * MAX_BUFFER_BYTES})

    async def send_request():
        async with connect_client([build_response(body).replace("200", str(status), 1)]) as client:
            if is_completion:
                await client.stream_completion(b"{}", pytest.fail)
            else:
                await client.fetch("/tokenize", b"{}", TIMEOUT_S)

    with pytest.raises(ServerError, match=message) as raised:
        asyncio.run(send_request())
    assert raised.value.is_invalid_request() == (status == 400)


def test_unstreamed_response_needs_no_last_chunk_if_its_document_is_complete():
    head = "HTTP/1.1 200 OK\r\nConnection: close\r\nTransfer-Encoding: chunked\r\n\r\n"
    response = f"{head}{len(DOCUMENT):x}\r\n{DOCUMENT}\r\n"
    (chunk,) = request_completions([response], 1)
    assert chunk.choices[0].message.content == "a"
    with pytest.raises(ServerError, match="closed the connection"):
        request_completions([response[:-3]], 1)


@pytest.mark.parametrize(
    ("status", "value", "expected_s"),
    [
        (429, "7", 7),
        (503, "0.5", 0.5),
        (503, "Fri, 31 Dec 2100 23:59:59 GMT", MAX_RETRY_AFTER_S),
        (503, "Fri, 31 Dec 1999 23:59:59 GMT", 0),
        (503, "nan", 0),
        (400, "7", 0),
    ],
)
def test_rejection_has_the_delay_of_its_retry_after(status, value, expected_s):
    response = build_response("{}").replace("200 OK", f"{status} No\r\nRetry-After: {value}")
    with pytest.raises(ServerError) as raised:
        request_completions([response], 1)
    assert raised.value.retry_after_s == expected_s


def test_refused_request_is_freed_without_a_collection(list_uncollected):
    async def send_request():
        with socket.socket() as unused_socket, contextlib.suppress(ServerError):
            unused_socket.bind(("127.0.0.1", 0))
            client = ServerClient(f"http://127.0.0.1:{unused_socket.getsockname()[1]}", None)
            await client.stream_completion(b"{}", pytest.fail)

    asyncio.run(send_request())
    assert list_uncollected(Connection) == []
