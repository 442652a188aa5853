"""An SGLang server whose scheduler stops while its API still answers."""

import httpx
import psutil

from plas.client import Client
from tests.engine.helpers import build_request, wait_until
from tests.engine.mock_server import run_mock_server
from tests.sglang.servers import MODEL_NAME, RANDOM_WEIGHT_ARGUMENTS, deploy_sglang


def test_call_of_a_hung_server_runs_elsewhere_at_the_stall_deadline(start_cluster, tmp_path):
    def count_running_requests():
        return httpx.get(f"{server.url}/v1/loads").json()["loads"][0]["num_running_reqs"]

    with deploy_sglang(tmp_path, *RANDOM_WEIGHT_ARGUMENTS) as server, run_mock_server() as spare:
        spare.model["id"], spare.token_interval_s = MODEL_NAME, 0.0
        spare.stop()
        cluster = start_cluster(f"--server-url={server.url}", f"--server-url={spare.url}")
        with Client(cluster.url) as client:
            wait_until(lambda: client.get_cluster().engine_count and not count_running_requests())
            client.submit_call("p", "c0", build_request("count", 8000, temperature=0.0))
            wait_until(count_running_requests)
            for process in psutil.Process(server.child.pid).children(recursive=True):
                process.suspend()
            spare.start()
            wait_until(lambda: client.get_call("p", "c0").status == "completed")
            assert client.get_call("p", "c0").attempt_count == 2
            assert client.get_cluster().engine_count == 1
