"""`plas init` and `plas recover` with separately started roles, on each kind of store."""

import shutil
import subprocess
from contextlib import AsyncExitStack, ExitStack

import httpx
import pytest

from plas.admin.backup.commands import _mark_restored
from plas.admin.initialize import initialize_fleet
from plas.admin.recover import RecoveryOptions, recover_fleet
from plas.admin.recovery_plan import Loss
from plas.client import Client
from plas.deploy.status_client import create_status_client
from plas.launcher.readiness import is_serving
from plas.runtime.config import CellSettings, ClusterConfig, StoreMemberSettings
from plas.runtime.ports import PortReservations
from plas.scheduler.server import upgrade
from tests.engine.helpers import wait_until
from tests.operations.helpers import PLAS, run_chain, run_plas
from tests.store.servers import HOST, StoreProcess, write_config
from tests.store.test_migration_guard import Cell
from tests.store.test_migrations import SCHEDULER


class Fleet(ExitStack):
    """One cell. Its scheduler loses the position file at each start."""

    def __init__(self, directory, store_kind, postgres):
        super().__init__()
        ports = self.enter_context(PortReservations())
        self.directory, self.postgres = directory, postgres
        self.scheduler, self.gateway, store = (f"{HOST}:{ports.allocate_port(HOST)}" for _ in "abc")
        port_fields = [f for f in StoreMemberSettings.__struct_fields__ if f.endswith("_port")]
        members = [
            StoreMemberSettings(name, HOST, **{f: ports.allocate_port(HOST) for f in port_fields})
            for name in ("abc" if store_kind == "postgres" else "")
        ]
        url = postgres.url if postgres else "postgres" if members else f"sqlite://{store}"
        cell = CellSettings(url, [self.scheduler], store_members=members)
        parameters = {"shared_buffers": "32MB"}
        config = ClusterConfig([cell], secret="s", time_scale=20, postgres_parameters=parameters)
        self.config_path = directory / "fleet.toml"
        write_config(self.config_path, config)
        options = [(m.name, "--member", m.name) for m in members] or [("store",)] * (not postgres)
        self.stores = [StoreProcess(self.config_path, directory / o[0], *o[1:]) for o in options]
        self.roles = []
        self.callback(self.stop)

    def run_command(self, *arguments):
        return run_plas(*arguments, "--config", self.config_path)

    def start(self):
        for path in self.directory.glob("*.position-*.json"):
            path.unlink()
        for store in self.stores:
            store.start()
        roles = ("scheduler", "--listen", self.scheduler), ("gateway", "--listen", self.gateway)
        with (self.directory / "roles.log").open("w") as log:
            for arguments in (*roles, ("engine",)):
                command = [*PLAS, *arguments, "--config", self.config_path]
                self.roles.append(subprocess.Popen(command, stderr=log))

    def stop(self):
        while self.roles:
            with self.roles.pop() as process:
                process.kill()
        for store in self.stores:
            store.kill()

    def wait_for_message(self, text):
        wait_until(lambda: text in (self.directory / "roles.log").read_text())
        assert "acquired shard" not in (self.directory / "roles.log").read_text()

    def run_call(self, program_id):
        with create_status_client(None, None) as client:
            wait_until(lambda: is_serving(client, f"http://{self.gateway}", 1))
        with Client(f"http://{self.gateway}") as client:
            return run_chain(client, program_id, 1)

    def back_up(self):
        if self.postgres:
            self.dump = subprocess.check_output(["pg_dump", "-Fc", self.postgres.url])
        else:
            command = [*self.stores[0].command, "--backup-to", self.directory / "backup"]
            subprocess.run(command, check=True)

    def empty_store(self):
        if self.postgres:
            self.postgres.reset()
        for store in self.stores:
            shutil.rmtree(store.data_directory)

    def restore(self):
        self.empty_store()
        if self.postgres:
            subprocess.run(["pg_restore", "-d", self.postgres.url], input=self.dump, check=True)
        else:
            arguments = (self.directory / "backup", "--data-dir", self.stores[0].data_directory)
            run_plas("restore", *arguments).check_returncode()


@pytest.mark.parametrize("store_kind", ["sqlite", "postgres", "url"])
def test_store_is_served_only_after_its_initialization_or_recovery(request, tmp_path, store_kind):
    postgres = request.getfixturevalue("postgres") if store_kind == "url" else None
    with Fleet(tmp_path, store_kind, postgres) as fleet:
        fleet.start()
        assert fleet.run_command("init").stdout == "initialized the cells [0]\n"
        calls = fleet.run_call("kept")
        assert fleet.run_command("init").stdout == "the fleet is initialized already\n"
        assert fleet.run_command("recover").stdout.startswith("no store needs a recovery")
        fleet.back_up()
        fleet.run_call("lost")
        fleet.stop()
        fleet.empty_store()
        fleet.start()
        fleet.wait_for_message("is empty, and waits for `plas init")
        fleet.stop()
        fleet.restore()
        if not postgres:  # Other tools leave no mark, so the recovery must precede the start.
            fleet.start()
            fleet.wait_for_message("is a restored backup")
            result = fleet.run_command("recover")
            assert result.returncode == 2 and "--accept-loss" in result.stderr
        result = fleet.run_command("recover", "--accept-loss")
        assert "cell 0 gets 1 shards with 100% of the slots" in result.stdout, result.stderr
        if postgres:
            fleet.start()
        assert fleet.run_call("kept") == calls
        url = f"http://{fleet.gateway}/v1/programs/lost"
        assert httpx.get(url, trust_env=False).status_code == 404


@pytest.mark.anyio
@pytest.mark.parametrize("has_postgres", [False, True])
async def test_store_of_the_first_release_counts_as_initialized_and_is_recovered(
    request, tmp_path, monkeypatch, has_postgres
):
    monkeypatch.setattr(upgrade, "OBSERVATION_S", 0.0)
    postgres = request.getfixturevalue("postgres") if has_postgres else None
    async with AsyncExitStack() as stack:
        await (cell := Cell()).start(stack, tmp_path, postgres)
        assert await initialize_fleet(cell.config) == []
        assert cell.read_schema_version() == 6
        _mark_restored(tmp_path / "store-0", 1000)
        options = RecoveryOptions(Loss.ANY if has_postgres else Loss.RESTORE)
        slot_map = await recover_fleet(cell.config, tmp_path / "fleet.toml", options, print)
        assert slot_map.assignment == cell.config.build_initial_map().assignment
        assert (await cell.store.send_heartbeat(SCHEDULER)).recovery_version == slot_map.version
