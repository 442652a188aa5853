"""`GET /v1/models` reports no context length that no engine has stated."""

import os
import signal

import httpx

from plas.deploy.local import LocalCluster
from tests.engine.helpers import TIMEOUT_S, wait_until
from tests.gateway.model_server import run_model_server


def test_context_length_is_null_while_no_engine_serves(tmp_path):
    with (
        run_model_server() as server,
        LocalCluster(tmp_path, "--server-url", server.url) as cluster,
        httpx.Client(base_url=cluster.url, timeout=TIMEOUT_S, trust_env=False) as http,
    ):

        def get_context_tokens():
            return http.get("/v1/models").json()["data"][0]["max_model_len"]

        wait_until(lambda: get_context_tokens() == server.context_tokens)
        [host] = (item for item in cluster.read_processes() if item["role"].startswith("engine"))
        os.kill(host["pid"], signal.SIGSTOP)
        try:
            wait_until(lambda: get_context_tokens() is None)
        finally:
            os.kill(host["pid"], signal.SIGCONT)
        wait_until(lambda: get_context_tokens() == server.context_tokens)
