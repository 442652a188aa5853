"""`plas resize` on a running `plas up`, under load."""

import itertools
import os
import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

import httpx
import pytest

from plas.client import CallRequest, Client
from plas.deploy.data_directory import read_process_list
from tests.operations.helpers import PLAS, get_response, get_status, run_chain, run_plas
from tests.store.test_upgrade import (
    BACK_ENDS,
    assert_contains,
    start_upgraded_cluster,
    submit_next_call,
)

RESIZE_TIMEOUT_S = 400


def resize_cluster(data_dir, *arguments):
    command = [*PLAS, "resize", "--data-dir", str(data_dir), *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True, timeout=RESIZE_TIMEOUT_S)
    assert result.returncode == 0, result.stderr


@contextmanager
def run_load(url, results):
    """Run chains of calls without any retry, and record each reply in `results` by its path."""
    stopped, first_index = threading.Event(), len(results)

    def run_programs(thread_index):
        with httpx.Client(base_url=url, timeout=120, trust_env=False) as client:
            for index in itertools.takewhile(lambda _: not stopped.is_set(), itertools.count()):
                program_index, call_index = divmod(index, 12)
                program_id = f"p{first_index}-{thread_index}-{program_index}"
                path = f"/v1/programs/{program_id}/calls/c{call_index}"
                body = {"messages": [{"role": "user", "content": path}], "max_tokens": 200}
                body["parent"] = f"c{call_index - 1}" if call_index else None
                call = client.put(f"{path}?wait_s=100", json=body).raise_for_status().json()
                assert (call["status"], call["sequence"]) == ("completed", call_index + 1)
                results[path] = call

    with ThreadPoolExecutor(6) as pool:
        futures = [pool.submit(run_programs, index) for index in range(6)]
        try:
            yield
        finally:
            stopped.set()
        for future in futures:
            future.result()


def check_results(url, results):
    assert results
    with httpx.Client(base_url=url, timeout=60, trust_env=False) as client:
        for path, call in results.items():
            assert client.get(path).json() == call
    [usage] = get_response(f"{url}/v1/usage").json()["tenants"]
    assert usage["call_count"] == len(results)


def list_shards(url):
    return [(shard["cell"], shard["shard"]) for shard in get_status(url)["shards"]]


def test_no_request_fails_while_cells_and_shards_are_added_and_removed(start_cluster):
    cluster, results = start_cluster("--engines", 2, "--time-scale", 5), {}
    for arguments, expected_shards in (
        (("--shards", 2, "--engines", 4), [(0, 0), (0, 1)]),
        (("--cells", 2), [(0, 0), (0, 1), (1, 0), (1, 1)]),
        (("--cells", 1, "--shards", 1), [(0, 0)]),
    ):
        with run_load(cluster.url, results):
            resize_cluster(cluster.data_dir, *arguments)
        assert list_shards(cluster.url) == expected_shards
    assert not (cluster.data_dir / "store-1").exists()
    cluster.start()
    assert get_status(cluster.url)["engine_count"] == 4
    check_results(cluster.url, results)


def test_a_resize_moves_a_cluster_from_sqlite_to_postgres(start_cluster):
    cluster, results = start_cluster("--engines", 2, "--time-scale", 2), {}
    with run_load(cluster.url, results):
        resize_cluster(cluster.data_dir, "--store", "postgres")
    assert list_shards(cluster.url) == [(1, 0)]
    cluster.start()
    check_results(cluster.url, results)


def test_a_resize_resumes_after_every_process_is_killed(start_cluster):
    cluster = start_cluster("--engines", 2, "--time-scale", 20)
    with Client(cluster.url) as client:
        chains = {f"p{index}": run_chain(client, f"p{index}", 2) for index in range(30)}
    command = [*PLAS, "resize", "--data-dir", str(cluster.data_dir), "--cells", "2"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as resize:
        assert any("reassigned" in line for line in resize.stderr)
        resize.kill()
    for pid in (cluster.pid, *(p.pid for p in read_process_list(cluster.data_dir).processes)):
        with suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)
    cluster.start()
    with Client(cluster.url) as client:
        request = CallRequest([{"role": "user", "content": "next"}], parent="c1", max_tokens=5)
        for program_id in list(chains)[::2]:
            chains[program_id].append(client.run_call(program_id, "c2", request))
        resize_cluster(cluster.data_dir)
        assert {program_id: client.get_results(program_id) for program_id in chains} == chains
    assert list_shards(cluster.url) == [(0, 0), (1, 0)]


@pytest.mark.parametrize("back_end", BACK_ENDS)
def test_data_of_the_first_release_resizes(tmp_path, back_end):
    with start_upgraded_cluster(tmp_path, back_end, "--engines", 6) as (client, list_programs):
        resize_cluster(tmp_path / "cluster", "--cells", 2, "--shards", 3, "--store", "sqlite")
        for program in list_programs("finished", "idle", "live", "open"):
            results = client.get(f"/v1/programs/{program['id']}/results?limit=2").json()["results"]
            assert_contains(results, program["results"])
        for program in list_programs("idle", "live"):
            parent = program["results"][-1]["call_id"]
            assert submit_next_call(client, program, parent).json()["status"] == "completed"
        for program in list_programs("deleted"):
            assert client.get(f"/v1/programs/{program['id']}").status_code == 410


def test_an_invalid_resize_changes_nothing(start_cluster, tmp_path):
    assert "no `plas up`" in run_plas("resize", "--data-dir", tmp_path, "--cells", 2).stderr
    cluster = start_cluster("--engines", 2)
    result = run_plas("resize", "--data-dir", cluster.data_dir, "--cells", 3)
    assert result.returncode and "--engines (2) is below the number of cells (3)" in result.stderr
    assert list_shards(cluster.url) == [(0, 0)]
