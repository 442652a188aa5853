"""Open bugs in which a command or a route misleads an operator."""

import logging
import re
import secrets
import shutil
import signal
import subprocess
import sys
from unittest.mock import Mock

import pytest
import trustme
from msgspec.structs import replace

from plas.admin.backup.sets import check_backup_set
from plas.deploy.data_directory import CONFIG_FILE
from plas.launcher.cluster import encode_config
from plas.protocol.models import find_model
from plas.runtime.config import (
    CellSettings,
    ClusterConfig,
    ConfigError,
    ModelSettings,
    StoreMemberSettings,
)
from plas.scheduler.server.model_publisher import ModelPublisher
from plas.store.interface import Layout, StorePermanentError
from plas.store.migrations.catalog import check_layout
from tests.engine.helpers import TIMEOUT_S, wait_until
from tests.fault_simulation.test_missing_nodes import list_problems, start_node
from tests.known_issues.marks import check_promise, mark_open_bug, parametrize_trigger
from tests.operations.helpers import (
    AUTH_TABLE,
    get_status,
    run_plas,
    signal_process,
    suspend_restarts,
    write_settings,
)
from tests.operations.separate_roles import SeparateRoles
from tests.operations.test_chart import get_container, render_objects, select_objects


@mark_open_bug("a tenant's status omits the missing nodes, which looks like a healthy fleet")
def test_status_with_a_tenant_key_fails_while_a_gateway_is_down(start_cluster, tmp_path):
    settings_path = write_settings(tmp_path, AUTH_TABLE)
    cluster = start_cluster("--engines", 1, "--gateways", 2, "--config", settings_path)
    arguments = ("status", "--url", cluster.url, "--api-key")
    wait_until(lambda: run_plas(*arguments, "operator-key").returncode == 0)
    with suspend_restarts(cluster):
        signal_process(cluster, "gateway", signal.SIGKILL, 1)
        wait_until(lambda: get_status(cluster.url, "operator-key")["missing_nodes"])
        result = run_plas(*arguments, "tenant-key")
    with check_promise():
        assert result.returncode != 0


@mark_open_bug("only a reload checks that the certificate names the node's address")
def test_scheduler_with_a_certificate_for_another_address_does_not_start(tmp_path):
    authority = trustme.CA()
    authority.cert_pem.write_to_path(tmp_path / "ca.pem")

    def write_config(address):
        path = tmp_path / f"{address}.pem"
        authority.issue_cert(address).private_key_and_cert_chain_pem.write_to_path(path)
        files = {"certificate_file": path, "key_file": path, "ca_file": tmp_path / "ca.pem"}
        lines = [f'{name} = "{value}"' for name, value in files.items()]
        fleet.write_volume("\n".join(["watch_files = false", "[tls]", *lines]))

    with SeparateRoles(tmp_path) as fleet:
        write_config("127.0.0.1")
        fleet.start_role("store", "--data-dir", tmp_path / "store")
        run_plas("init", "--config", fleet.config_path).check_returncode()
        write_config("127.0.0.2")
        fleet.start_scheduler()
        process = fleet.processes["scheduler"]
        wait_until(lambda: process.poll() or "acquired shard" in fleet.read_log("scheduler"))
        with check_promise():
            assert process.poll()


@parametrize_trigger("omits_new_model", "a file that omits a model of the fleet is ignored")
def test_restored_file_rolls_an_alias_back(omits_new_model):
    alias, no_alias = ModelSettings(aliases=["coder"]), ModelSettings()
    models = {"v1": alias} | ({} if omits_new_model else {"v2": no_alias})
    config = ClusterConfig([CellSettings()], models=models)
    publisher, slot_map = ModelPublisher(0, config), config.build_initial_map()
    shard, names = Mock(epoch=1, **{"pools.first.model": ""}), []
    for item in (config, replace(config, models={"v1": no_alias, "v2": alias}), config):
        publisher.replace_config(item, is_requested=True)
        while proposal := publisher.propose_slot_map(slot_map, [shard]):
            slot_map = proposal
        table = slot_map.model_table
        names.append(table.get_model_name(find_model(table.models, "coder")))
    assert names[:2] == ["v1", "v2"]
    with check_promise():
        assert names[2] == "v1"


@mark_open_bug("it names the cell with the later backup")
def test_backup_check_names_the_cell_whose_backup_is_from_during_a_resize(start_fleet):
    fleet = start_fleet()
    fleet.start_requests("PUT", "/calls/long", tokens=20_000)  # They keep the resize open.
    fleet.simulation.run_for(2)
    fleet.start_resize(2, 1, 2)
    fleet.simulation.run_for(60)
    assert fleet.read_slot_map(1).resize
    outdated_path = fleet.back_up(1)
    fleet.send_requests("POST", "/calls/long/cancel")
    fleet.simulation.run_until(fleet.resize_process.main_task.done, 200, "no resize")
    message = ""
    try:
        check_backup_set([fleet.back_up(0), outdated_path], fleet.config)
    except ConfigError as error:
        message = str(error)
    with check_promise():
        assert "cell 0" not in message


@pytest.mark.skipif(not shutil.which("helm"), reason="helm is not on PATH")
@mark_open_bug("the chart fixes each listener to 0.0.0.0")
def test_pods_of_the_chart_can_listen_on_ipv6():
    workloads = select_objects(render_objects({}), "Deployment", "StatefulSet").values()
    arguments = [argument for item in workloads for argument in get_container(item)["args"]]
    assert arguments
    with check_promise():
        assert not [argument for argument in arguments if "0.0.0.0" in argument]


@mark_open_bug("nothing compares the names of running hosts")
def test_two_engine_hosts_with_one_name_are_reported(start_fleet, caplog):
    fleet = start_fleet()
    for process_name in ("first", "second"):
        start_node(fleet, "engine", process_name, "--name", "duplicate")
    fleet.simulation.run_for(60)
    warnings = [item.getMessage() for item in caplog.records if item.levelname != "INFO"]
    messages = [*warnings, *list_problems(fleet)]
    with check_promise():
        assert any("duplicate" in message for message in messages)


@mark_open_bug("the message names only the stored and the configured layout")
def test_error_for_an_added_cell_names_initial_cell_count():
    with pytest.raises(StorePermanentError) as error:
        check_layout(Layout(0, 1, 1), Layout(0, 2, 1))
    with check_promise():
        assert "initial_cell_count" in str(error.value)


@mark_open_bug("the import of psycopg is not guarded")
def test_store_member_without_its_extra_prints_no_traceback(tmp_path):
    members = [StoreMemberSettings(f"m{index}", f"127.0.0.{index}") for index in (1, 2, 3)]
    cell = CellSettings("postgresql://127.0.0.1:1/plas", ["127.0.0.1:2"], store_members=members)
    config_path = tmp_path / CONFIG_FILE
    config_path.write_bytes(encode_config(ClusterConfig([cell], secret=secrets.token_hex(32))))
    script = "import runpy, sys; sys.modules['psycopg'] = None; "
    script += "runpy.run_module('plas', run_name='__main__')"
    options = ["--config", config_path, "--member", "m1", "--data-dir", tmp_path / "store"]
    command = [sys.executable, "-c", script, "store", *options]
    result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)
    assert re.search("psycopg|postgres", result.stderr), result.stderr
    with check_promise():
        assert "Traceback" not in result.stderr


@mark_open_bug("a reload ignores the key without a message")
def test_reload_reports_a_changed_shard_count(start_fleet, caplog):
    fleet = start_fleet()
    config = replace(fleet.config, cells=[replace(fleet.config.cells[0], shard_count=2)])
    (fleet.data_directory / CONFIG_FILE).write_bytes(encode_config(config))
    for process in fleet.list_processes("scheduler"):
        process.send_signal(signal.SIGHUP)
    with caplog.at_level(logging.INFO):
        fleet.simulation.run_for(10)
    assert "reloaded the configuration" in caplog.text
    messages = [*caplog.messages, *list_problems(fleet)]
    with check_promise():
        assert any("shard_count" in message or "resize" in message for message in messages)
