"""`plas engine` in a live cluster."""

import logging
import signal
import sys
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from subprocess import Popen

import httpx
import pytest

from plas.cli.main import main
from plas.client import Client
from plas.client.models import Simulation
from plas.deploy.local import LocalCluster
from plas.engine.clock import LAG_WINDOW_S, ModelClock
from plas.runtime.children import spawn_child
from tests.engine.helpers import TIMEOUT_S, build_request, read_ledger, wait_until

StartCluster = Callable[..., LocalCluster]
StartHost = Callable[..., Popen[bytes]]


@pytest.fixture
def start_host() -> Iterator[StartHost]:
    with ExitStack() as stack:

        def start(cluster: LocalCluster, name: str, *arguments: str) -> Popen[bytes]:
            command = [sys.executable, "-m", "plas", "engine", f"--config={cluster.config_path}"]
            log_path = cluster.data_dir / f"{name}.log"
            process = spawn_child([*command, f"--name={name}", *arguments], log_path)
            stack.enter_context(process)
            stack.callback(process.kill)
            return process

        yield start


def get_engine_counts(cluster: LocalCluster) -> list[int]:
    shards = httpx.get(f"{cluster.url}/v1/cluster", timeout=TIMEOUT_S).json()["shards"]
    return [shard["engine_count"] for shard in shards]


def test_ledger_has_running_totals_that_end_at_the_recorded_service(start_cluster: StartCluster):
    cluster = start_cluster("--engines=1", "--ledger")
    with Client(cluster.url) as client:
        call = client.run_call("p", "c0", build_request("x" * 400, 500, simulation=Simulation(200)))
        service_us = client.get_program("p").attained_service.service_us
    entries = read_ledger(cluster)
    totals_us = [entry["service_us"] for entry in entries]
    assert totals_us == sorted(set(totals_us))
    assert entries[-1] == {
        "tenant": "default",
        "program_id": "p",
        "call_id": "c0",
        "attempt": 1,
        "engine": "engine-0/0",
        "time_unix_s": entries[-1]["time_unix_s"],
        "prefill_tokens": 100,
        "decode_tokens": call.usage.output_tokens,
        "service_us": service_us,
    }


def test_ledger_has_work_that_was_never_reported(start_cluster: StartCluster):
    cluster = start_cluster("--engines=1", "--ledger")
    with Client(cluster.url) as client:
        client.submit_call("p", "c0", build_request("x", 10**5, simulation=Simulation(10**5)))
        wait_until(lambda: len(read_ledger(cluster)) >= 3)
        ledger_us = read_ledger(cluster)[-1]["service_us"]
        assert 0 < ledger_us <= client.get_program("p").attained_service.service_us


def test_sigterm_lets_running_calls_end(start_cluster: StartCluster, start_host: StartHost):
    cluster = start_cluster("--engines=1", "--ledger")
    host = start_host(cluster, "extra", "--engines=3", f"--ledger-dir={cluster.data_dir}/ledger")
    wait_until(lambda: get_engine_counts(cluster) == [4])
    program_ids = [f"p{index}" for index in range(16)]
    with Client(cluster.url) as client:
        for program_id in program_ids:
            request = build_request(program_id * 500, 500, simulation=Simulation(300))
            client.submit_call(program_id, "c0", request)
        wait_until(lambda: any("extra" in entry["engine"] for entry in read_ledger(cluster)))
        host.send_signal(signal.SIGTERM)
        assert host.wait(TIMEOUT_S) == 0
        calls = [client.wait_for_call(program_id, "c0") for program_id in program_ids]
    assert {(call.status, call.attempt_count) for call in calls} == {("completed", 1)}
    wait_until(lambda: get_engine_counts(cluster) == [1])


def test_engines_move_to_the_emptier_shard(start_cluster: StartCluster, start_host: StartHost):
    cluster = start_cluster("--engines=2", "--shards=2")
    for name in ("extra-a", "extra-b"):
        start_host(cluster, name, "--first-engine-index=0")
    wait_until(lambda: get_engine_counts(cluster) == [3, 1])
    wait_until(lambda: get_engine_counts(cluster) == [2, 2])
    with Client(cluster.url) as client:
        for index in range(8):
            request = build_request("x", 5, simulation=Simulation(2))
            assert client.run_call(f"p{index}", "c0", request).status == "completed"


def test_consecutive_engines_start_in_one_shard(start_cluster: StartCluster, start_host: StartHost):
    cluster = start_cluster("--engines=3", "--shards=3")
    start_host(cluster, "extra", "--engines=2", "--first-engine-index=2", "--engines-per-shard=2")
    wait_until(lambda: get_engine_counts(cluster) == [1, 3, 1])


def test_lag_is_logged_in_wall_time(caplog: pytest.LogCaptureFixture):
    clock = ModelClock(time_scale=10.0)
    with caplog.at_level(logging.WARNING):
        clock.record_lag(due_at=10 * LAG_WINDOW_S - 0.5, now=10 * LAG_WINDOW_S)
        assert not caplog.records
        clock.record_lag(due_at=20 * LAG_WINDOW_S - 5, now=20 * LAG_WINDOW_S)
    (record,) = caplog.records
    assert (record.message, record.max_lag_ms) == ("the engines are behind the model", 500)


@pytest.mark.parametrize(
    ("arguments", "expected_text"),
    [
        (["--standalone=0.0.0.0:0"], "must be a loopback address"),
        (["--standalone=127.0.0.1:0", "--engine-speeds=1,0"], "above 0"),
        (["--config=a.toml", "--server-url=localhost:80"], "expected http://"),
    ],
)
def test_invalid_arguments_are_refused(
    arguments: list[str], expected_text: str, capsys: pytest.CaptureFixture[str]
):
    with pytest.raises(SystemExit):
        main(["engine", *arguments])
    assert expected_text in capsys.readouterr().err
