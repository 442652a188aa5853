"""A vLLM server that gets SIGTERM with `--shutdown-timeout` completes its open requests."""

import itertools
import os
import signal

from plas.client import Client
from tests.engine.helpers import build_request, wait_until
from tests.engine.test_standalone import read_metrics
from tests.vllm.servers import deploy_vllm

OUTPUT_TOKENS = 2500
"""These take 20 s, which is longer than the stall deadline."""


def test_stopping_server_completes_its_request_and_stops_counting_as_an_engine(
    start_cluster, tmp_path
):
    def find_busy_index():
        counts = [read_metrics(url)["vllm:num_requests_running"] for url in engines.urls]
        return [index for index, count in enumerate(counts) if count]

    with deploy_vllm(tmp_path, "--shutdown-timeout=120", count=2) as engines:
        cluster = start_cluster(*(f"--server-url={url}" for url in engines.urls), "--shards=1")
        with Client(cluster.url) as client:
            wait_until(lambda: client.get_cluster().engine_count == 2)
            client.submit_call("long", "c0", build_request("long", OUTPUT_TOKENS))
            (index,) = wait_until(find_busy_index)
            os.kill(engines.children[index].pid, signal.SIGTERM)
            for wave in itertools.count():
                program_ids = [f"short-{wave}-{number}" for number in range(8)]
                for program_id in program_ids:
                    client.submit_call(program_id, "c0", build_request(program_id, 50))
                calls = [client.wait_for_call(program_id, "c0") for program_id in program_ids]
                assert {call.status for call in calls} == {"completed"}
                if client.get_cluster().engine_count == 1:
                    break
            assert client.get_call("long", "c0").status == "running"
            call = client.wait_for_call("long", "c0")
    assert (call.attempt_count, call.usage.output_tokens) == (1, OUTPUT_TOKENS)
