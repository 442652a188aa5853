"""Servers with different context lengths in a cell of several shards."""

import httpx
import pytest

from tests.engine.helpers import TIMEOUT_S, wait_until
from tests.engine.mock_server import build_text
from tests.engine.server_fleet import Fleet

LONG_PROMPT = "x" * 120_000
"""By its estimate, it fits the smaller server, which counts one token per byte."""
CALL_COUNT = 12


@pytest.fixture
def fleet(start_cluster):
    with Fleet(start_cluster) as fleet:
        small, large = fleet.create_servers(2)
        small.model["max_model_len"], large.model["max_model_len"] = 32_000, 250_000
        fleet.start("--shards=2", "--ledger")
        yield fleet


def test_long_prompt_runs_on_the_larger_server_of_another_shard(fleet):
    def post_prompt(index, prompt):
        body = {"messages": [{"role": "user", "content": prompt}], "max_tokens": 4}
        body["stream"] = index < CALL_COUNT
        url, headers = f"{fleet.cluster.url}/v1/chat/completions", {"X-Program-Id": f"p{index}"}
        return httpx.post(url, json=body, headers=headers, timeout=TIMEOUT_S)

    for index in range(CALL_COUNT):
        assert "w3" in post_prompt(index, LONG_PROMPT).text
        assert post_prompt(CALL_COUNT + index, 4 * LONG_PROMPT).status_code == 400
    assert fleet.servers[0].requests
    assert fleet.client.get_cluster().engine_count == 2


def test_calls_of_both_shards_survive_a_restart_of_the_larger_server(fleet):
    small, large = fleet.servers
    large.token_limit = 1
    fleet.submit_calls(CALL_COUNT, LONG_PROMPT)
    wait_until(lambda: len(large.requests) >= CALL_COUNT)
    large.stop()
    fleet.wait_for_engines(1)
    large.token_limit = None
    large.start()
    assert {call.text for call in fleet.wait_for_calls(CALL_COUNT)} == {build_text(0, 4)}
    assert small.requests
