"""An open bug of engine hosts behind a slow link."""

from unittest.mock import Mock

import msgspec
import uvloop

from plas.protocol import rpc
from tests.engine.test_group import Owner, build_dispatch
from tests.known_issues.marks import check_promise, parametrize_trigger


@parametrize_trigger("duration_s", "a longer transfer counts as silence", 100, 200)
def test_host_accepts_a_frame_that_keeps_arriving(duration_s):
    owner, payload = Owner(), msgspec.msgpack.encode(["x" * 1000])
    frame = len(payload).to_bytes(4) + payload

    async def receive_one_byte_per_second():
        decoder = msgspec.msgpack.Decoder(list[str])
        connection = rpc.Connection(rpc.Credentials("", ""), decoder, True, Mock(), Mock(), Mock())
        connection.connection_made(Mock(is_closing=lambda: False))
        connection.is_open, connection._loop = True, Mock()
        for now in range(duration_s):
            connection._loop.time.return_value = now
            connection.data_received(frame[now : now + 1])
            owner.group.tick(now, connection.is_frame_arriving())

    uvloop.run(receive_one_byte_per_second())
    owner.send_commands(duration_s, build_dispatch(0, 1))
    with check_promise():
        assert list(owner.group.dispatches) == [1]
