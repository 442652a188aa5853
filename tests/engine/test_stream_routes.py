"""In a live cluster, each stream gets all previews of its own call, and no others."""

import os
import signal
from contextlib import ExitStack, closing, suppress

import httpx
import pytest

from plas.client import Client
from tests.engine.helpers import get_chunk_text, stream_chat, wait_until
from tests.engine.mock_server import build_text, run_mock_server


class Stream:
    def __init__(self, url, letter):
        body = {"messages": [{"role": "user", "content": letter}], "max_tokens": 100}
        self.letter, self._text = letter, ""
        self._chunks = stream_chat(url, body, call_id=letter)

    def read_tokens(self, token_count):
        expected = build_text(0, token_count, self.letter)
        while len(self._text) < len(expected):
            self._text += get_chunk_text(next(self._chunks))
        assert self._text == expected

    def close(self):
        self._chunks.close()


@pytest.mark.parametrize("event", ["join", "retry", "takeover", "gateway_restart"])
def test_streams_continue_without_a_gap_and_a_cancellation_counts_them(start_cluster, event):
    """The server pauses after each step, so only previews can deliver its tokens."""
    with run_mock_server() as server, ExitStack() as stack:
        cluster = start_cluster("--server-url", server.url, "--server-kind=vllm", "--schedulers=1")
        server.token_limit, streams = 1, []

        def open_stream(letter):
            server.letter = letter
            streams.append(stack.enter_context(closing(Stream(cluster.url, letter))))
            streams[-1].read_tokens(server.token_limit)

        def advance_streams():
            for _ in range(3):
                server.token_limit += 2
                for stream in streams:
                    stream.read_tokens(server.token_limit)

        for letter in "vw":
            open_stream(letter)
        advance_streams()
        if event == "takeover":
            os.kill(cluster.read_processes("scheduler")[0]["pid"], signal.SIGKILL)
        elif event == "join":
            open_stream("v")
        else:
            if event == "gateway_restart":
                pid = cluster.read_processes("gateway")[0]["pid"]
                os.kill(pid, signal.SIGKILL)
                wait_until(lambda: cluster.read_processes("gateway")[0]["pid"] != pid)
                wait_until(lambda: is_healthy(cluster.url))
            while streams:
                streams.pop().close()
            for letter in "wv":  # A new gateway reuses request IDs.
                open_stream(letter)
        advance_streams()
        with Client(cluster.url) as client:
            for letter in "vw":
                assert client.cancel_call("p", letter).usage.output_tokens == server.token_limit
        assert len(server.requests) == 2


def is_healthy(url):
    with suppress(httpx.TransportError):
        return httpx.get(f"{url}/health").status_code == 200
