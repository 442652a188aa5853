"""Servers with different context lengths in a cell of several shards."""

import httpx
import pytest

from tests.engine.helpers import TIMEOUT_S
from tests.engine.server_fleet import Fleet


@pytest.mark.xfail(strict=True, reason="a call runs only on the engines of its own shard")
def test_long_prompt_runs_on_the_larger_server_of_another_shard(start_cluster):
    body = {"messages": [{"role": "user", "content": "x" * 240_000}], "max_tokens": 4}
    with Fleet(start_cluster) as fleet:
        small, large = fleet.create_servers(2)
        small.model["max_model_len"], large.model["max_model_len"] = 32_000, 250_000
        fleet.start("--shards=2")
        with httpx.Client(base_url=fleet.cluster.url, timeout=TIMEOUT_S) as client:
            responses = [
                client.post("/v1/chat/completions", json=body, headers={"X-Program-Id": f"p{n}"})
                for n in range(12)
            ]
    assert [response.status_code for response in responses] == [200] * 12
