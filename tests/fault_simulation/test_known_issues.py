"""Open bugs that need a whole fleet, on virtual time."""

import shutil
from contextlib import suppress

import pytest

from plas.engine.host.group import EngineGroup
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


@pytest.mark.parametrize(
    "failed_engine_count",
    [1, pytest.param(2, marks=mark_open_bug("an empty shard aborts a donor engine's attempts"))],
)
def test_engine_failures_in_one_shard_end_no_attempt_of_another(
    start_fleet, monkeypatch, failed_engine_count
):
    groups_by_engine, add_engine = {}, EngineGroup.add_engine

    def record_group(group, engine, now):
        groups_by_engine[engine] = group
        add_engine(group, engine, now)

    def list_attempts(shard):
        groups = (group for group in groups_by_engine.values() if group.shard == shard)
        return {attempt_id for group in groups for attempt_id in group.dispatches}

    monkeypatch.setattr(EngineGroup, "add_engine", record_group)
    fleet = start_fleet()
    fleet.start_resize(1, 2, 4)
    fleet.simulation.run_for(60)
    fleet.send_requests("PUT", "/calls/c0?wait_s=0", tokens=30_000)
    fleet.simulation.run_for(5)
    attempt_ids = list_attempts(0)
    engines = [engine for engine, group in groups_by_engine.items() if group.shard == 1]
    if len(engines) != 2 or not attempt_ids:
        pytest.fail("shard 0 must have attempts, and shard 1 must have 2 engines")
    for engine in engines[:failed_engine_count]:
        groups_by_engine[engine].fail_engine(engine.spec.engine, "crashed")
    fleet.simulation.run_for(10)
    assert attempt_ids <= list_attempts(0)
