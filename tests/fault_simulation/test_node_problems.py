"""`plas status` fails while a running node rejects or ignores its file, or cannot be reached."""

import signal

import pytest
from msgspec.structs import replace

from plas.deploy.data_directory import CONFIG_FILE
from plas.launcher.cluster import encode_config
from plas.runtime.config import ModelSettings
from tests.fault_simulation.test_missing_nodes import fetch_status, list_problems, start_node
from tests.fault_simulation.test_stale_stores import start_fleet

__all__ = ["start_fleet"]


def write_config(fleet, config):
    (fleet.data_directory / CONFIG_FILE).write_bytes(encode_config(config))


def reload_processes(fleet, processes):
    for process in processes:
        process.send_signal(signal.SIGHUP)
    fleet.simulation.run_for(5)


@pytest.mark.parametrize(
    ("role", "index"), [("scheduler", 0), ("scheduler", 1), ("gateway", 1), ("engine", 0)]
)
def test_node_is_not_healthy_while_it_rejects_its_file(start_fleet, role, index):
    fleet = start_fleet()
    processes = [fleet.list_processes(role)[index]]
    (fleet.data_directory / CONFIG_FILE).write_text("unknown_key = 1")
    reload_processes(fleet, processes)
    [problem] = list_problems(fleet)
    assert problem.startswith(role) and "unknown_key" in problem
    write_config(fleet, fleet.config)
    reload_processes(fleet, processes)
    assert list_problems(fleet) == []


def test_change_that_needs_a_restart_is_shown_and_does_not_block_a_rolling_restart(start_fleet):
    fleet = start_fleet()
    write_config(fleet, replace(fleet.config, batch_pause_s=0.001))
    reload_processes(fleet, fleet.list_processes("scheduler"))
    changes = fetch_status(fleet)["pending_changes"]
    assert ["batch_pause_s" in change["description"] for change in changes] == [True, True]
    assert list_problems(fleet) == []


def test_changed_shard_count_is_a_problem_until_the_resize(start_fleet, caplog):
    fleet = start_fleet()
    write_config(
        fleet, replace(fleet.config, cells=[replace(fleet.config.cells[0], shard_count=2)])
    )
    reload_processes(fleet, fleet.list_processes("scheduler"))
    [problem] = list_problems(fleet)
    assert "plas resize" in problem and "plas resize" in caplog.text
    fleet.resize(2)
    fleet.simulation.run_for(5)
    assert list_problems(fleet) == []


def test_scheduler_with_stale_models_is_not_healthy(start_fleet):
    fleet = start_fleet()
    first, second = fleet.list_processes("scheduler")
    [model] = fetch_status(fleet)["models"]
    write_config(
        fleet, replace(fleet.config, models={model["name"]: ModelSettings(aliases=["alias"])})
    )
    reload_processes(fleet, [first])
    [problem] = list_problems(fleet)
    assert "models differ" in problem
    reload_processes(fleet, [second])
    assert list_problems(fleet) == []


def test_scheduler_that_no_node_reaches_is_no_standby(start_fleet):
    fleet = start_fleet()
    options = ["--name", "third", "--listen", "127.0.0.1:19999", "--advertise", "127.0.0.1:19998"]
    start_node(fleet, "scheduler", "third", *options)
    [problem] = list_problems(fleet)
    assert "cannot reach scheduler 127.0.0.1:19998" in problem


def test_two_engine_hosts_with_one_name_are_reported(start_fleet):
    fleet = start_fleet()
    processes = [start_node(fleet, "engine", name, "--name", "duplicate") for name in "ab"]
    [problem] = list_problems(fleet)
    assert "engine duplicate" in problem
    processes[0].send_signal(signal.SIGTERM)
    fleet.simulation.run_for(10)
    assert list_problems(fleet) == []
