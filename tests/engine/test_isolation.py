"""The gateway's API keys decide whether a server separates tenants' caches."""

import tomllib

import httpx
import pytest
import tomli_w

from plas.runtime.children import PLAS_COMMAND, spawn_child
from tests.engine.helpers import TIMEOUT_S, wait_until
from tests.engine.mock_server import run_mock_server


@pytest.mark.parametrize(("kind", "field"), [("vllm", "cache_salt"), ("generic", "messages")])
def test_host_needs_no_api_keys_to_separate_tenants(start_cluster, tmp_path, kind, field):
    (path := tmp_path / "fleet.toml").write_text('[auth]\napi_keys = { a = "a", b = "b" }\n')
    with run_mock_server() as first_server, run_mock_server() as server:
        cluster = start_cluster("--config", path, "--server-url", first_server.url, "--shards=1")
        first_server.stop()
        settings = tomllib.loads(cluster.config_path.read_text())
        del settings["auth"]
        (path := tmp_path / "host.toml").write_text(tomli_w.dumps(settings))
        command = [*PLAS_COMMAND, "engine", f"--config={path}", "--name=keyless"]
        command += [f"--server-url={server.url}", f"--server-kind={kind}"]
        with spawn_child(command, tmp_path / "host.log") as host:
            try:
                for key in "ab":
                    wait_until(lambda key=key: post_prompt(cluster.url, key).is_success)
            finally:
                host.kill()
    first, second = (body for body in server.requests if "private" in str(body))
    assert first[field] != second[field]


def post_prompt(url, key):
    body = {"messages": [{"role": "user", "content": "private"}], "max_tokens": 2}
    headers = {"Authorization": f"Bearer {key}"}
    return httpx.post(f"{url}/v1/chat/completions", json=body, headers=headers, timeout=TIMEOUT_S)
