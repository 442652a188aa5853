"""Searches for a program's text as soon as it gives 410, with the log's default limits."""

import sqlite3
import time
from contextlib import closing

import httpx
import pytest

from tests.acceptance.local import RECOVERY_TIMEOUT_S, Cluster

PROGRAM_IDS = ("deleted", "expired")


def run_call(client, program_id):
    body = {"messages": [{"role": "user", "content": f"<prompt {program_id}>"}], "max_tokens": 2}
    client.put(f"/{program_id}/calls/c?wait_s=60", json=body).raise_for_status()


def read_backup(cluster, backup_directory):
    cluster.run_command("backup", str(backup_directory)).check_returncode()
    return b"".join(path.read_bytes() for path in backup_directory.rglob("*") if path.is_file())


def read_log(cluster):
    with closing(sqlite3.connect(cluster.data_directory / "store-0/store.sqlite")) as store:
        return b"".join(row[0] or b"" for row in store.execute("SELECT prompts FROM log"))


def open_client(cluster):
    url = f"{cluster.url}/v1/programs"
    return httpx.Client(base_url=url, timeout=RECOVERY_TIMEOUT_S, trust_env=False)


@pytest.fixture(scope="module")
def contents(tmp_path_factory):
    """The backups after the end of each of `PROGRAM_IDS`, and the prompts in the store's log."""
    directory, contents = tmp_path_factory.mktemp("deleted-text"), {}
    with Cluster(directory, "", "--engines=1") as cluster, open_client(cluster) as client:
        for program_id in PROGRAM_IDS:
            run_call(client, program_id)
        client.delete("/deleted").raise_for_status()
        contents["deleted"] = read_backup(cluster, directory / "deleted")
    cluster = Cluster(directory, "", "--engines=1", "--retention-s=1")
    with cluster, open_client(cluster) as client:
        deadline = time.monotonic() + RECOVERY_TIMEOUT_S
        while client.get("/expired/calls/c").status_code != 410:
            assert time.monotonic() < deadline, "the program outlived retention_s"
            time.sleep(0.5)
        contents["expired"] = read_backup(cluster, directory / "expired")
        deadline = time.monotonic() + RECOVERY_TIMEOUT_S
        while b"<prompt " in read_log(cluster) and time.monotonic() < deadline:
            time.sleep(0.5)
        contents["log"] = read_log(cluster)
    return contents


def test_backup_has_no_prompt_of_a_deleted_or_expired_program(contents):
    assert b"<prompt expired>" in contents["deleted"]
    assert b"<prompt deleted>" not in contents["deleted"]
    assert b"<prompt " not in contents["expired"]


def test_log_has_no_prompt_of_a_deleted_or_expired_program(contents):
    assert b"<prompt " not in contents["log"]
