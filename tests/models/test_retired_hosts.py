"""`plas up` keeps the engine hosts of a retired model through faults, until its calls end."""

import os
import signal

import pytest

from plas.client import CallRequest, Simulation
from plas.launcher.retirement import list_drained_models
from tests.engine.helpers import wait_until
from tests.models.fleet import SIMULATED_MODELS, build_messages
from tests.operations.helpers import get_status, signal_process


def list_host_pids(fleet):
    return {entry["pid"] for entry in fleet.cluster.read_processes("engine")}


def count_retired_engines(fleet):
    fleet.client.get_cluster()  # The SDK waits for a restarting gateway.
    [model] = [model for model in get_status(fleet.cluster.url)["models"] if model["is_retired"]]
    return model["engine_count"]


@pytest.mark.parametrize("role", ["gateway", "engine"])
def test_retired_model_keeps_its_engine_through_a_crash_until_its_call_ends(fleet, role):
    fleet.start(SIMULATED_MODELS, names=[], options=["--engines=2", "--gateways=1"])
    call = CallRequest(build_messages(), simulation=Simulation(50_000), model="large")
    fleet.client.submit_call("p", "c0", call)
    host_pids = list_host_pids(fleet)
    assert fleet.reload("[models.small]").returncode == 0
    [retired_pid] = host_pids - list_host_pids(fleet)
    if role == "engine":
        os.kill(retired_pid, signal.SIGKILL)
        wait_until(lambda: get_status(fleet.cluster.url)["counters"]["attempts_lost"])
    else:
        signal_process(fleet.cluster, role, signal.SIGKILL)
    wait_until(lambda: count_retired_engines(fleet) == 1)
    fleet.client.cancel_call("p", "c0")
    wait_until(lambda: count_retired_engines(fleet) == 0)


@pytest.mark.parametrize(
    "field",
    ["unreachable_shard_count", "is_resizing", "running_call_count", "waiting_call_count"],
)
def test_model_is_drained_only_by_complete_counts(field):
    model = {"name": "large", "is_retired": True, "running_call_count": 0, "waiting_call_count": 0}
    served_model = model | {"name": "small", "is_retired": False}
    status = {"unreachable_shard_count": 0, "is_resizing": False, "models": [model, served_model]}
    assert list_drained_models(status) == {"large"}
    (model if field in model else status)[field] = 1
    assert list_drained_models(status) == set()
