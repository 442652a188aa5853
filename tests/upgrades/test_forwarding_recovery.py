"""A recovery on PostgreSQL rebuilds forwarding records, across a finalization and a resize."""

import subprocess
import sys

import httpx
import psycopg
import pytest

from plas.protocol.routing import locate_program
from tests.acceptance.recorder import API_KEYS
from tests.engine.helpers import TIMEOUT_S, wait_until
from tests.operations.helpers import PLAS
from tests.upgrades.fleet import MixedFleet, build_environment

CRASHING_RECOVERY = """
import os, runpy
from plas.store.postgres.client import PostgresStore

async def add_and_crash(*arguments, add=PostgresStore.add_tombstones):
    await add(*arguments)
    os._exit(9)

PostgresStore.add_tombstones = add_and_crash
runpy.run_module("plas", run_name="__main__")
"""
CALL = {"messages": [{"role": "user", "content": "task"}], "simulation": {"output_tokens": 8}}


def list_names(prefix, cell):
    """Return IDs whose slots belong to `cell` of 2, each with 2 shards."""
    names = (f"{prefix}{index}" for index in range(100))
    return [name for name in names if locate_program("red", name, 2, 2)[0] == cell]


def send_request(fleet, method, path, session=None):
    """Return the status and the body of the first reply that is not a 503."""
    headers = {"Authorization": f"Bearer {API_KEYS['red']}"}
    headers |= {"X-Session-Id": session} if session else {}
    url, body = f"{fleet.urls[0]}/v1/programs/{path}", CALL if method == "PUT" else None

    def send_once():
        options = {"headers": headers, "json": body, "timeout": TIMEOUT_S, "trust_env": False}
        reply = httpx.request(method, url, **options)
        return reply.status_code != 503 and (reply.status_code, reply.json())

    return wait_until(send_once)


def submit_call(fleet, program_id, session=None):
    return send_request(fleet, "PUT", f"{program_id}/calls/c0?wait_s=60", session)


def restore_dump(url, dump):
    with psycopg.connect(url) as connection:
        connection.execute("DROP SCHEMA plas_cell_0 CASCADE")
    subprocess.run(["pg_restore", "-d", url], input=dump, check=True)


@pytest.mark.parametrize("has_open_resize", [False, True])
def test_repeated_recovery_rebuilds_every_record(tmp_path, next_release, has_open_resize):
    with MixedFleet(tmp_path, ["external", "external"], replica_count=1) as fleet:
        fleet.configure(shard_count=2, time_scale=10)
        fleet.start(next_release if has_open_resize else None)
        url, [scheduler, _] = fleet.config.cells[0].store, fleet.select_nodes("scheduler")
        dump = subprocess.check_output(["pg_dump", "-Fc", url])
        session = list_names("s", 1)[0]
        program_ids = list_names("p", 0)[:24]
        results = {key: submit_call(fleet, key, session) for key in program_ids}
        assert {status for status, _ in results.values()} == {200}
        for program_id in program_ids[::3]:
            assert send_request(fleet, "POST", f"{program_id}/finish")[0] == 200
        for program_id in (deleted_ids := program_ids[1::3]):
            assert send_request(fleet, "DELETE", program_id)[0] == 200
        added_nodes = []
        if has_open_resize:
            added_nodes = fleet.add_cell("external")  # Without a scheduler, it imports nothing.
            arguments = [*PLAS, "resize", f"--config={fleet.config_path}"]
            with subprocess.Popen(arguments, env=build_environment(next_release)) as resize:
                try:
                    wait_until(lambda: fleet.fetch_status()["is_resizing"])
                finally:
                    resize.kill()
        else:
            fleet.restart_nodes(fleet.nodes, next_release)
            fleet.run_command(next_release, "upgrade", "--finalize").check_returncode()

        scheduler.process.kill()
        restore_dump(url, dump)
        arguments = ["recover", "--accept-loss", f"--config={fleet.config_path}"]
        crash = subprocess.run(
            [sys.executable, "-c", CRASHING_RECOVERY, *arguments],
            env=build_environment(next_release),
        )
        assert crash.returncode == 9
        result = fleet.run_command(next_release, *arguments[:2])
        assert result.returncode == 0, result.stderr
        for node in (scheduler, *added_nodes):
            fleet.start_node(node, next_release)
        fleet.run_command(next_release, "resize").check_returncode()

        for program_id in program_ids:
            if program_id not in deleted_ids:
                assert submit_call(fleet, program_id) == results[program_id]
                assert send_request(fleet, "DELETE", program_id)[0] == 200
            statuses = [submit_call(fleet, program_id, name)[0] for name in (None, session)]
            assert statuses == [410, 410]
