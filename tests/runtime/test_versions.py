import asyncio
import re
from unittest.mock import Mock

import pytest
import uvloop
from hypothesis import given
from hypothesis import strategies as st

from plas.protocol import rpc
from plas.protocol.versions import PROTOCOL_VERSION, Versions, split_greeting


@st.composite
def draw_versions(draw):
    max_version = draw(st.integers(5, 8))
    min_version = max_version - draw(st.integers(0, 1))
    return Versions(draw(st.sampled_from([0, min_version, max_version])), min_version, max_version)


@given(draw_versions(), draw_versions())
def test_nodes_connect_only_if_both_speak_the_later_fleet_version(first, second):
    spoken = [set(range(item.min_version, item.max_version + 1)) for item in (first, second)]
    fleet_version = max(first.fleet_version, second.fleet_version)
    usable = spoken[0] & spoken[1] & ({fleet_version} if fleet_version else spoken[0])
    assert (first.find_conflict(second) is None) == bool(usable)
    assert split_greeting(first.encode() + b"cell 0") == (first, b"cell 0")


@pytest.mark.parametrize(
    ("peer", "expected"),
    [
        (split_greeting(b"protocol 4, cell 0")[0], "version 4 and this node .* upgrade the older"),
        (Versions(0, 6, 7), "fleet version is 5; run `plas upgrade --finalize`"),
    ],
)
def test_conflict_names_the_remedy(peer, expected):
    assert re.search(expected, Versions(5, 5, 6).find_conflict(peer))


def test_no_frame_reaches_an_old_node_once_the_fleet_version_has_risen():
    """Such a node has connected between the check of a finalization and its slot map."""
    get_fleet_version, received = Mock(return_value=PROTOCOL_VERSION), []

    def echo_messages(connection, messages):
        connection.send_now(messages)
        get_fleet_version.return_value += 1

    async def send_messages():
        credentials = rpc.Credentials("", "", get_fleet_version=get_fleet_version)
        async with await rpc.serve(
            "127.0.0.1:0", credentials, int, echo_messages, Mock()
        ) as server:
            address = f"127.0.0.1:{server.sockets[0].getsockname()[1]}"

            def send_next(connection, messages):
                received.extend(messages)
                connection.send(len(received)) if len(received) < 3 else connection.close()

            connection = await rpc.connect(address, rpc.Credentials("", ""), int, send_next, Mock())
            connection.send(0)
            await asyncio.wait([connection.closed])

    uvloop.run(send_messages())
    assert received == [0]
