"""No fault changes the models of a fleet, and its cells never choose different ones."""

import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import httpx

from plas.protocol.settings import HEARTBEAT_INTERVAL_S, HOST_TIMEOUT_S
from plas.runtime.ports import PortReservations
from tests.engine.helpers import TIMEOUT_S, wait_until
from tests.models.fleet import ALIASES, REPOINTED_ALIASES, SIMULATED_MODELS, build_messages
from tests.operations.helpers import PLAS, run_plas, signal_process


def start_process(fleet, *arguments, **options):
    process = fleet.enter_context(subprocess.Popen([*PLAS, *map(str, arguments)], **options))
    fleet.callback(process.kill)
    return process


def test_pause_of_the_only_host_keeps_the_model(fleet):
    fleet.start(names=["large"])
    options = ("--engines=1", "--server-model=small")
    start_process(fleet, "engine", "--config", fleet.cluster.config_path, *options)
    wait_until(lambda: "gets no calls" in (fleet.data_dir / "logs/scheduler-0.log").read_text())
    signal_process(fleet.cluster, "engine", signal.SIGSTOP)
    try:
        time.sleep(2.5 * HOST_TIMEOUT_S)
        assert fleet.send_chat("large").status_code == 429
    finally:
        signal_process(fleet.cluster, "engine", signal.SIGCONT)
    wait_until(lambda: fleet.send_chat("large").status_code == 200)
    assert fleet.get_answering_model("large") == "large"


def test_scheduler_that_restarts_with_a_stale_file_keeps_the_aliases(fleet, tmp_path):
    fleet.start(ALIASES)
    stale_path = shutil.copy(fleet.cluster.config_path, tmp_path / "stale.toml")
    assert fleet.reload(REPOINTED_ALIASES).returncode == 0
    stale_path.touch()  # A container's file is copied at each start.
    port = fleet.enter_context(PortReservations()).allocate_port("127.0.0.1")
    arguments = ("scheduler", "--config", stale_path, "--listen", f"127.0.0.1:{port}")
    process = start_process(fleet, *arguments, stderr=subprocess.PIPE, text=True)
    wait_until(lambda: "serves on" in process.stderr.readline())
    time.sleep(4 * HEARTBEAT_INTERVAL_S)
    assert fleet.get_answering_model("agent") == "small"
    process.send_signal(signal.SIGHUP)
    wait_until(lambda: fleet.send_chat("agent").json().get("model") == "large")


def test_up_applies_a_file_that_was_reverted_while_it_was_stopped(fleet):
    fleet.start(ALIASES)
    assert fleet.reload(REPOINTED_ALIASES).returncode == 0
    fleet.start(ALIASES)
    assert fleet.get_answering_model("agent") == "large"


def test_cells_with_engines_of_different_models_agree_on_one(fleet, tmp_path):
    ports = fleet.enter_context(PortReservations())
    addresses = [f"127.0.0.1:{ports.allocate_port('127.0.0.1')}" for _ in range(5)]
    config_path, cell_addresses = tmp_path / "fleet.toml", (addresses[:2], addresses[2:4])
    tables = (f'[[cells]]\nstore="sqlite://{a}"\nschedulers=["{b}"]\n' for a, b in cell_addresses)
    config_path.write_text("".join(tables))

    def start_role(role, cell, *arguments):
        start_process(fleet, role, "--config", config_path, "--cell", cell, *arguments)

    def list_states():
        with suppress(httpx.TransportError):
            return [item["state"] for item in fleet.http.get("/v1/cluster").json()["shards"]]

    for cell, (store, scheduler) in enumerate(cell_addresses):
        start_role("store", cell, "--data-dir", tmp_path / f"store-{cell}", "--listen", store)
        start_role("scheduler", cell, "--listen", scheduler)
    start_role("gateway", 0, "--listen", addresses[4])
    run_plas("init", "--config", config_path).check_returncode()
    fleet.http = fleet.enter_context(
        httpx.Client(base_url=f"http://{addresses[4]}", timeout=TIMEOUT_S, trust_env=False)
    )
    start_role("engine", 1, "--name", "small", "--engines=1", "--server-model", "small")
    start_role("engine", 0, "--name", "large", "--engines=1", "--server-model", "large")
    wait_until(lambda: list_states() == ["serving"] * 2)
    [model] = fleet.list_models()
    assert {fleet.send_chat("large").json()["model"] for _ in range(30)} == {model}
    assert fleet.http.get("/v1/cluster").json()["engine_count"] == 1


def test_requests_that_wait_for_one_model_leave_gateway_capacity_to_another(fleet):
    limit, path = 12, "/v1/programs/p/calls/c"
    settings = f"{SIMULATED_MODELS}[gateway]\npending_request_count = {limit}\n"
    fleet.start(settings, names=(), options=["--engines=1", "--gateways=1"])
    body = {"model": "large", "messages": build_messages(), "simulation": {"output_tokens": 99_000}}
    assert fleet.http.put(path, json=body).status_code == 202
    with ThreadPoolExecutor(limit + 1) as executor:
        polls = [executor.submit(fleet.http.get, f"{path}?wait_s=60") for _ in range(limit + 1)]
        try:
            wait_until(lambda: sum(poll.done() for poll in polls) > limit // 2)
            assert fleet.send_chat("small").status_code == 200
        finally:
            fleet.http.post(f"{path}/cancel")
    assert {poll.result().status_code for poll in polls} == {200, 503}


def test_host_does_not_simulate_a_server_model_unless_told_to(tmp_path):
    result = run_plas("engine", "--config", tmp_path / "fleet.toml", "--server-model=large")
    assert result.returncode == 2
    assert "--server-model requires --server-url" in result.stderr
