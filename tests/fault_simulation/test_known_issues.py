"""Open bugs that need a whole fleet, on virtual time."""

import shutil
from contextlib import suppress

import pytest

from plas.store.interface import StorePermanentError
from tests.fault_simulation import test_stale_stores
from tests.scheduler.test_dropped_work import mark_open_bug

start_fleet = test_stale_stores.start_fleet


@mark_open_bug("no node and no position file remembers the lost commits")
@pytest.mark.parametrize("is_empty", [False, True])
def test_store_that_has_lost_commits_is_not_served_after_a_full_restart(start_fleet, is_empty):
    fleet = start_fleet()
    old_copy = fleet.back_up(0)
    fleet.run_calls()
    fleet.stop()
    shutil.rmtree(fleet.get_store_path(0))
    if not is_empty:
        old_copy.rename(fleet.get_store_path(0))
    fleet.start()
    reads = fleet.start_requests("GET", "/calls/c0")
    with suppress(StorePermanentError):
        fleet.simulation.run_for(30)
    assert not reads.done() or 404 not in reads.result().values()
