"""An engine host applies reloaded API keys and limits to its servers."""

import httpx
import pytest

from tests.engine.helpers import TIMEOUT_S, wait_until
from tests.engine.server_fleet import Fleet
from tests.operations.helpers import run_plas


@pytest.fixture
def fleet(start_cluster):
    with Fleet(start_cluster) as fleet:
        yield fleet


def start_and_reload(fleet, path, settings, *options):
    fleet.create_servers(1)
    path.write_text("")
    fleet.start("--config", path, *options)
    path.write_text(settings)
    assert run_plas("reload", "--data-dir", fleet.cluster.data_dir).returncode == 0
    wait_until(lambda: "reloaded the configuration" in fleet.read_engine_log())


def post_prompt(fleet, text, key="unused"):
    body = {"messages": [{"role": "user", "content": text}], "max_tokens": 2}
    url, headers = f"{fleet.cluster.url}/v1/chat/completions", {"Authorization": f"Bearer {key}"}
    return httpx.post(url, json=body, headers=headers, timeout=TIMEOUT_S)


@pytest.mark.parametrize(("kind", "field"), [("vllm", "cache_salt"), ("generic", "messages")])
def test_reloaded_api_keys_separate_the_caches_of_tenants(fleet, tmp_path, kind, field):
    settings = '[auth]\napi_keys = { key-a = "a", key-b = "b" }\n'
    start_and_reload(fleet, tmp_path / "settings.toml", settings, f"--server-kind={kind}")
    wait_until(lambda: httpx.get(f"{fleet.cluster.url}/v1/models").status_code == 401)
    for key in ("key-a", "key-b"):
        post_prompt(fleet, "private", key).raise_for_status()
    first, second = (body for body in fleet.servers[0].requests if "private" in str(body))
    assert first[field] != second[field]
    if kind == "generic":
        wait_until(lambda: "shows no effect of cache_salt" in fleet.read_engine_log())


def test_follow_up_fetches_nothing_from_a_removed_media_host(fleet, tmp_path):
    def post_response(body):
        url, headers = f"{fleet.cluster.url}/v1/responses", {"x-api-key": "key"}
        body |= {"max_output_tokens": 2}
        return httpx.post(url, json=body, headers=headers, timeout=TIMEOUT_S)

    path, settings = tmp_path / "settings.toml", '[auth]\napi_keys = { key = "a" }\n'
    settings += 'operator_keys = ["operator"]\n'
    start_and_reload(fleet, path, settings + 'allowed_media_hosts = ["media.invalid"]')
    image = {"type": "input_image", "image_url": "http://media.invalid/a.png"}
    first = post_response({"input": [{"role": "user", "content": [image]}]}).raise_for_status()
    path.write_text(settings)
    assert run_plas("reload", "--data-dir", fleet.cluster.data_dir).returncode == 0
    response = post_response({"input": "a", "previous_response_id": first.json()["id"]})
    assert response.status_code == 400 and "allowed_media_hosts" in response.text
    assert sum("media.invalid" in str(body) for body in fleet.servers[0].requests) == 1


def test_reloaded_context_limit_applies_to_servers(fleet, tmp_path):
    start_and_reload(fleet, tmp_path / "settings.toml", "[limits]\ncontext_tokens = 4096\n")
    error = post_prompt(fleet, "word" * 20_000).json()["error"]
    assert error["code"] == "context_length_exceeded"
