"""What the tests of engines on a live cluster share."""

import json
import time
from collections.abc import Callable, Iterator
from typing import Any, TypeVar

import httpx

from plas.client.models import CallRequest
from plas.deploy.local import LocalCluster

TIMEOUT_S = 120.0

Result = TypeVar("Result")


def wait_until(condition: Callable[[], Result | None]) -> Result:
    deadline = time.monotonic() + TIMEOUT_S
    while not (result := condition()):
        assert time.monotonic() < deadline, f"the condition was false for {TIMEOUT_S} s"
        time.sleep(0.05)
    return result


def build_request(text: str, max_tokens: int, **fields: Any) -> CallRequest:
    return CallRequest([{"role": "user", "content": text}], max_tokens=max_tokens, **fields)


def stream_chat(url: str, body: dict[str, Any], call_id: str = "c0") -> Iterator[dict[str, Any]]:
    """Yield the chunks of a streamed completion of the program `p`, which must end normally."""
    body = body | {"stream": True, "stream_options": {"include_usage": True}}
    headers = {"X-Program-Id": "p", "X-Call-Id": call_id}
    with httpx.stream(
        "POST", f"{url}/v1/chat/completions", json=body, headers=headers, timeout=TIMEOUT_S
    ) as response:
        assert response.status_code == 200, response.read()
        for line in response.iter_lines():
            if line == "data: [DONE]":
                return
            if line.startswith("data: "):
                chunk = json.loads(line.removeprefix("data: "))
                assert "error" not in chunk, chunk
                yield chunk
    raise AssertionError("the stream ended without [DONE]")


def get_chunk_text(chunk: dict[str, Any]) -> str:
    return "".join(choice["delta"].get("content") or "" for choice in chunk["choices"])


def read_ledger(cluster: LocalCluster) -> list[dict[str, Any]]:
    paths = (cluster.data_dir / "ledger").glob("*.jsonl")
    lines = [line for path in paths for line in path.read_text().splitlines(keepends=True)]
    return [json.loads(line) for line in lines if line.endswith("\n")]
