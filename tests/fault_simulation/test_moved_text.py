"""A moved program can be deleted in its new shard, so its former shard keeps none of its text."""

import random
import sqlite3
from contextlib import closing

from plas.store.sqlite import database
from tests.fault_simulation.fleet.history import Request
from tests.fault_simulation.fleet.http_client import HttpClient
from tests.fault_simulation.test_stale_stores import start_fleet

__all__ = ["start_fleet"]


def count_logged_prompts(fleet, shard=0):
    query = "SELECT count(*) FROM log WHERE shard = ? AND length(prompts)"
    with closing(sqlite3.connect(fleet.get_store_path(0) / "store.sqlite")) as connection:
        return connection.execute(query, (shard,)).fetchone()[0]


def test_resize_purges_the_log_of_its_source(start_fleet):
    fleet = start_fleet()
    results = fleet.run_calls()
    assert count_logged_prompts(fleet)
    fleet.resize(2)
    fleet.simulation.run_for(60)
    assert not count_logged_prompts(fleet)
    assert fleet.run_calls() == results


def test_tenant_deletion_waits_for_the_log_of_a_removed_shard(start_fleet, monkeypatch):
    monkeypatch.setattr(database, "_TRIMMED_ROWS_PER_HEARTBEAT", 0)  # As in a shared segment.
    monkeypatch.setattr(database, "MAX_PURGED_ROW_COUNT", 1)
    fleet = start_fleet()
    fleet.resize(1, 2)
    fleet.run_calls(program_ids=list("abcdefgh"))
    fleet.send_requests("DELETE", "", list("abcdefgh"))  # The next purge is due in a minute.
    fleet.simulation.run_for(2)
    for index in range(10):
        fleet.run_calls(f"c{index}")
    assert count_logged_prompts(fleet, shard=1)
    fleet.resize(1, 1)
    client, request = (
        HttpClient(fleet, "t", random.Random(0)),
        Request("DELETE", "/v1/tenants/t", {}, None),
    )
    assert fleet.run_command(client.fetch(request)).status == 200
    assert count_logged_prompts(fleet, shard=1) == count_logged_prompts(fleet) == 0


def count_rows(fleet, shard):
    tables = ("programs", "results", "archived_prompts", "log")
    with closing(sqlite3.connect(fleet.get_store_path(0) / "store.sqlite")) as connection:
        queries = (f"SELECT count(*) FROM {table} WHERE shard = {shard}" for table in tables)
        return [connection.execute(query).fetchone()[0] for query in queries]


def test_restored_cell_deletes_its_copies_in_a_removed_shard(start_fleet):
    fleet = start_fleet()
    fleet.resize(1, 2)
    results = fleet.run_calls()
    fleet.send_requests("POST", "/finish", list(results)[:10])
    assert all(count_rows(fleet, shard=1)[:2])
    backup_path = fleet.back_up(0)
    fleet.resize(2, 1)
    fleet.stop(0, ["store", "scheduler"])
    fleet.restore(0, backup_path)
    fleet.start()
    fleet.recover()
    fleet.simulation.run_for(20)
    assert count_rows(fleet, shard=1) == [0, 0, 0, 0]
    fleet.resize(1, 2)
    assert fleet.send_requests("GET", "/calls/c0") == results
