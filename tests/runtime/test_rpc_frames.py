import asyncio
from contextlib import asynccontextmanager, closing
from typing import Any
from unittest.mock import Mock

import msgspec
import pytest
import uvloop
from hypothesis import given, settings
from hypothesis import strategies as st

from plas.protocol import outbox, rpc

BATCHES = [["a"], ["b" * 40, "c"], [], ["d"]]


@pytest.mark.parametrize("read_bytes", [1, 3, 9, 50, 1000])
def test_frames_are_delivered_once_however_reads_split_them(read_bytes):
    payloads = map(msgspec.msgpack.encode, BATCHES)
    data = b"".join(len(payload).to_bytes(4) + payload for payload in payloads)
    on_messages = Mock()

    async def receive_data():
        decoder = msgspec.msgpack.Decoder(list[str])
        credentials = rpc.Credentials("", "")
        connection = rpc.Connection(credentials, decoder, True, on_messages, Mock(), Mock())
        connection.connection_made(Mock(is_closing=lambda: False))
        connection.is_open = True
        for start in range(0, len(data), read_bytes):
            connection.data_received(data[start : start + read_bytes])

    uvloop.run(receive_data())
    assert [call.args[1] for call in on_messages.call_args_list] == BATCHES


def test_messages_that_together_exceed_the_frame_limit_are_delivered(monkeypatch):
    monkeypatch.setattr(rpc, "MAX_FRAME_BYTES", 100)
    monkeypatch.setattr(outbox, "TARGET_FRAME_BYTES", 50)
    messages, on_messages = [letter * 40 for letter in "abcde"], Mock()

    async def send_to_self():
        decoder = msgspec.msgpack.Decoder(list[str])
        credentials = rpc.Credentials("", "")
        connection = rpc.Connection(credentials, decoder, True, on_messages, Mock(), Mock())
        connection.connection_made(transport := Mock(is_closing=lambda: False))
        connection.is_open, transport.write = True, connection.data_received
        connection.send_now(messages)

    uvloop.run(send_to_self())
    assert [text for call in on_messages.call_args_list for text in call.args[1]] == messages


@asynccontextmanager
async def open_pair(on_client_messages, on_server_messages):
    credentials, accepted = rpc.Credentials("", ""), asyncio.Future()
    handlers = on_server_messages, Mock(), accepted.set_result
    async with (
        asyncio.timeout(60),
        await rpc.serve("127.0.0.1:0", credentials, Any, *handlers) as listener,
    ):
        address = f"127.0.0.1:{listener.sockets[0].getsockname()[1]}"
        client = await rpc.connect(address, credentials, Any, on_client_messages, Mock())
        with closing(client), closing(await accepted) as server:
            yield client, server


def test_peers_that_both_have_a_backlog_deliver_it_without_copying_it_at_once():
    payload, message_count = bytes(1 << 20), 200

    async def exchange_messages():
        indexes, has_news = {}, asyncio.Event()

        def receive_messages(connection, messages):
            indexes[connection] += [index for index, _ in messages]
            has_news.set()

        async with open_pair(receive_messages, receive_messages) as connections:
            for connection in connections:
                indexes[connection] = []
                for index in range(message_count):
                    connection.send((index, payload), len(payload))
                connection.flush()
                assert connection.is_congested()
            while sum(map(len, indexes.values())) < 2 * message_count:
                assert all(c._transport.get_write_buffer_size() < 2 << 20 for c in connections)
                has_news.clear()
                await has_news.wait()
            assert not any(connection.is_congested() for connection in connections)
        return list(indexes.values())

    assert uvloop.run(exchange_messages()) == [list(range(message_count))] * 2


@pytest.mark.parametrize(
    ("large_method", "small_method"), [("send_bulk", "send"), ("send", "send_urgent")]
)
def test_small_message_passes_a_backlog(large_method, small_method):
    async def receive_order():
        received = asyncio.Queue()

        def receive_messages(_connection, messages):
            for message in messages:
                received.put_nowait(message if isinstance(message, str) else "large")

        async with open_pair(receive_messages, Mock()) as (_, server):
            for _ in range(50):
                getattr(server, large_method)(bytes(1 << 20), 1 << 20)
            server.flush()
            getattr(server, small_method)("small")
            return [await received.get() for _ in range(51)]

    assert uvloop.run(receive_order()).index("small") < 15


def test_event_loop_runs_between_costly_frames(monkeypatch):
    monkeypatch.setattr(rpc, "MAX_RECEIVE_S", 0.0)

    async def record_events():
        events = asyncio.Queue()

        def receive_messages(_connection, messages):
            events.put_nowait(messages[0])
            asyncio.get_running_loop().call_soon(events.put_nowait, "callback")

        async with open_pair(receive_messages, Mock()) as (_, server):
            for index in range(3):
                server.send_now([index])
            return [await events.get() for _ in range(6)]

    assert uvloop.run(record_events()) == [0, "callback", 1, "callback", 2, "callback"]


@settings(derandomize=True, deadline=None)
@given(
    st.lists(
        st.tuples(
            st.sampled_from(["ordinary", "sized", "bulk", "urgent", "take"]),
            st.sampled_from([1, 30_000, 100_000]),
        )
    )
)
def test_only_urgent_messages_pass_ordinary_ones(steps):
    queue, received = outbox.Outbox(), []

    def take_frame():
        frame = queue.take_frame()
        messages = msgspec.msgpack.decode(frame[4:])
        assert int.from_bytes(frame[:4]) == len(frame) - 4
        assert sum(len(payload) for _, payload in messages[:-1]) < outbox.TARGET_FRAME_BYTES
        received.extend(index for index, _ in messages)

    for index, (kind, size_bytes) in enumerate(steps):
        message = index, bytes(size_bytes)
        if kind in ("sized", "bulk"):
            queue.add_sized_message(message, size_bytes, is_bulk=kind == "bulk")
        elif kind != "take":
            (queue.urgent_messages if kind == "urgent" else queue.messages).append(message)
        elif queue:
            take_frame()
    while queue:
        take_frame()
    assert queue.estimate_bytes() == 0
    assert sorted(received) == [index for index, (kind, _) in enumerate(steps) if kind != "take"]
    for position, index in enumerate(received):
        for passed_index in (other for other in received[position:] if other < index):
            kinds = steps[index][0], steps[passed_index][0]
            assert kinds[0] != kinds[1] and (kinds[0] == "urgent" or kinds[1] == "bulk")


def test_only_one_frame_that_makes_progress_counts_as_arriving():
    payload = msgspec.msgpack.encode(["x" * 1000])
    frame, states = len(payload).to_bytes(4) + payload, []

    async def receive_data():
        decoder = msgspec.msgpack.Decoder(list[str])
        connection = rpc.Connection(rpc.Credentials("", ""), decoder, True, Mock(), Mock(), Mock())
        connection.connection_made(Mock(is_closing=lambda: False))
        connection.is_open, connection._loop = True, Mock()
        steps = [(0, frame[:10]), (5, frame[10:20]), (7, b""), (8, frame[20:] + frame[:10])]
        for now, data in [*steps, (9, frame[10:20]), (9 + rpc.MAX_ARRIVAL_S, frame[20:30])]:
            connection._loop.time.return_value = now
            if data:
                connection.data_received(data)
            states.append(connection.is_frame_arriving())

    uvloop.run(receive_data())
    assert states == [False, True, False, False, True, False]
