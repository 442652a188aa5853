"""Cells share one ID space and fail independently."""

import itertools
import os
import signal

import httpx
import pytest

from plas.client import Client
from plas.deploy.local import LocalCluster
from plas.protocol.routing import locate_program
from tests.engine.helpers import TIMEOUT_S, wait_until
from tests.operations.helpers import get_response, get_status, run_chain, run_plas
from tests.store.postgres_server import PostgresServer

CELL_COUNT = 3
BODY = {"messages": [{"role": "user", "content": "hello"}], "max_tokens": 10}


@pytest.fixture
def cluster(start_cluster):
    return start_cluster("--cells", CELL_COUNT, "--engines", 6, "--time-scale", 20)


def find_program_id(cell: int, prefix: str) -> str:
    candidates = (f"{prefix}{index}" for index in itertools.count())
    return next(id for id in candidates if locate_program("default", id, CELL_COUNT, 1)[0] == cell)


def put_call(url: str, program_id: str, timeout_s: float = TIMEOUT_S) -> dict:
    url = f"{url}/v1/programs/{program_id}/calls/c0?wait_s=100"
    return httpx.put(url, json=BODY, timeout=timeout_s, trust_env=False).raise_for_status().json()


def list_gateway_urls(cluster) -> list[str]:
    return [cell["gateways"][0] for cell in get_status(cluster.url)["cells"]]


def test_every_gateway_gives_the_same_result_for_a_program_of_any_cell(cluster):
    urls = list_gateway_urls(cluster)
    with Client(cluster.url) as client:
        for cell in range(CELL_COUNT):
            program_id = find_program_id(cell, "p")
            results = [put_call(url, program_id) for url in urls]
            assert results == [results[0]] * CELL_COUNT
            assert (
                client.get_call(program_id, "c0").output.content == results[0]["output"]["content"]
            )
    for cell, url in enumerate(urls):
        status = get_response(f"{url}/v1/cluster?cell=local").json()
        assert [shard["cell"] for shard in status["shards"]] == [cell]
        assert (status["engine_count"], status["counters"]["attempts_started"]) == (2, 1)
    assert get_response(f"{cluster.url}/v1/cluster?cell={CELL_COUNT}").status_code == 400


def test_a_failed_cell_stalls_only_its_own_programs(cluster):
    url = list_gateway_urls(cluster)[0]
    earlier_id, stalled_id = find_program_id(1, "earlier"), find_program_id(1, "stalled")
    earlier_result = put_call(url, earlier_id)
    failed_processes = [process for process in cluster.read_processes() if process["cell"] == 1]
    for process in failed_processes:
        os.kill(process["pid"], signal.SIGSTOP)

    with pytest.raises(httpx.ReadTimeout):
        put_call(url, stalled_id, timeout_s=1.0)
    with Client(url) as client:
        for cell in (0, 2):
            assert put_call(url, find_program_id(cell, "http"))["status"] == "completed"
            assert run_chain(client, find_program_id(cell, "sdk"), 3)[-1].status == "completed"
    assert get_response(f"{url}/health").status_code == 200
    assert wait_until(lambda: get_status(url)["unavailable_shard_count"] == 1)
    result = run_plas("status", "--url", url)
    assert (result.returncode, "unavailable  " in result.stdout) == (1, True)

    for process in failed_processes:
        os.kill(process["pid"], signal.SIGKILL)
    assert put_call(url, stalled_id)["status"] == "completed"
    assert put_call(url, earlier_id) == earlier_result


def test_cells_of_up_can_share_a_database(tmp_path):
    options = ("--cells", CELL_COUNT, "--engines", CELL_COUNT)
    with (
        PostgresServer(tmp_path) as postgres,
        LocalCluster(tmp_path / "cluster", *options, "--store", postgres.url) as cluster,
    ):
        for cell in range(CELL_COUNT):
            assert put_call(cluster.url, find_program_id(cell, "p"))["status"] == "completed"
