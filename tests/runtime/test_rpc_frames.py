from unittest.mock import Mock

import msgspec
import pytest
import uvloop

from plas.protocol import rpc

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
