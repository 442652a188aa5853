"""Bodies up to the vendors' 32 MB reach a server, and wait only behind their own tenant's."""

import base64
import os

import anthropic
import pytest

from plas.gateway import large_bodies
from plas.protocol import calls
from tests.gateway.model_server import run_model_server

CHAT = "/v1/chat/completions"


def build_image_message(image_bytes):
    data = base64.b64encode(os.urandom(image_bytes)).decode()
    source = {"type": "base64", "media_type": "image/png", "data": data}
    return {"role": "user", "content": [{"type": "image", "source": source}]}


def test_history_of_screenshots_reaches_the_server(start_cluster):
    with run_model_server() as server:
        url = start_cluster("--server-url", server.url).url
        with anthropic.Anthropic(base_url=url, api_key="unused", max_retries=0) as client:
            messages = []
            for image_bytes in [1_500_000] * 5 + [16_000_000]:
                messages.append(build_image_message(image_bytes))
                reply = client.messages.create(model="any", max_tokens=9, messages=messages)
                messages.append({"role": "assistant", "content": reply.content})
            messages.append(build_image_message(2_000_000))
            with pytest.raises(anthropic.APIStatusError, match="exceeds the limit"):
                client.messages.create(model="any", max_tokens=9, messages=messages)
    request = next(item for item in reversed(server.requests) if item["max_tokens"] == 9)
    urls = [item["content"][0]["image_url"]["url"] for item in request["messages"][::2]]
    expected = [item["content"][0]["source"]["data"] for item in messages[:-1:2]]
    assert [url.partition(",")[2] for url in urls] == expected


def test_only_large_bodies_of_the_same_tenant_are_held_back(scripted, monkeypatch):
    monkeypatch.setattr(large_bodies, "MAX_UNPACED_BYTES", 1000)
    monkeypatch.setattr(large_bodies, "TENANT_BYTES_PER_S", 1)

    def send_request(tenant, text_length):
        body = {"messages": [{"role": "user", "content": "a" * text_length}]}
        return scripted.send("POST", CHAT, body, {"X-Tenant-Id": tenant})

    for tenant, text_length in (("first", 2000), ("first", 10), ("second", 2000)):
        send_request(tenant, text_length)
        assert scripted.owner.receive(calls.Submit).tenant == tenant
    assert send_request("first", 2000).read_error() == (503, "too_many_uploads")
