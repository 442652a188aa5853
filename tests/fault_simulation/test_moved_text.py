"""A moved program can be deleted in its new shard, so its former shard keeps none of its text."""

import sqlite3
from contextlib import closing

from tests.fault_simulation.test_stale_stores import start_fleet

__all__ = ["start_fleet"]


def count_logged_prompts(fleet):
    query = "SELECT count(*) FROM log WHERE length(prompts)"
    with closing(sqlite3.connect(fleet.get_store_path(0) / "store.sqlite")) as connection:
        return connection.execute(query).fetchone()[0]


def test_resize_purges_the_log_of_its_source(start_fleet):
    fleet = start_fleet()
    results = fleet.run_calls()
    assert count_logged_prompts(fleet)
    fleet.resize(2)
    fleet.simulation.run_for(60)
    assert not count_logged_prompts(fleet)
    assert fleet.run_calls() == results
