"""A token count goes to a server whose context is long enough to accept it."""

import pytest

from plas.protocol.calls import CountTokens
from plas.protocol.engines import CountPrompt


@pytest.mark.parametrize(
    ("content_bytes", "expected"), [(100, [2, 2]), (100_000, [0, 4]), (1_000_000, [0, 4])]
)
def test_long_text_avoids_the_server_with_a_short_context(build_harness, content_bytes, expected):
    harness = build_harness(spec_fields={"is_server": True, "context_tokens": 1000})
    harness.add_host(is_server=True, context_tokens=10_000)
    for _ in range(4):
        harness.send(CountTokens, b" " * content_bytes, b"")
    assert [len(host.take_commands(CountPrompt)) for host in harness.hosts.values()] == expected
