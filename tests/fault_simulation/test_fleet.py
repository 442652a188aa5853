"""Whole fleets with inferred programs, deletion, retention, resizes and backups, under faults."""

import pytest

from plas.admin.backup import commands as backup
from plas.scheduler.core.call_index import CallIndex
from plas.scheduler.core.slot_guard import SlotGuard
from plas.scheduler.retention import Retention
from plas.store.sqlite.database import SqliteDatabase
from tests.fault_simulation.fleet.scenario import FleetScenario
from tests.fault_simulation.fleet.slow_sweep import SlowSweepScenario

SEEDS_PER_TEST = 4


@pytest.mark.parametrize("first_seed", range(0, 8, SEEDS_PER_TEST))
def test_promises_hold_in_a_fleet_under_seeded_faults(first_seed):
    for seed in range(first_seed, first_seed + SEEDS_PER_TEST):
        print(f"seed {seed}")
        assert FleetScenario(seed).run()["backup"] > 0


@pytest.mark.parametrize("seed", [1, 3])
def test_promises_hold_while_the_sweep_of_a_resize_is_slow(seed):
    assert SlowSweepScenario(seed).run()["resize"] > 0


def test_fleet_seed_replays_exactly():
    first, second = FleetScenario(2), FleetScenario(2)
    assert first.run() == second.run()
    assert [agent.history for agent in first.agents] == [agent.history for agent in second.agents]


class CommitQueueProxy:
    def __init__(self, commits, guard):
        self._commits, self._guard = commits, guard

    def __getattr__(self, name):
        return getattr(self._commits, name)

    def has_uncommitted_change(self, key):
        """Otherwise the renewal of a purged row would stall the resize before any other check."""
        return self._guard.is_moving(key) and self._commits.has_uncommitted_change(key)


def ignore_commits_in_flight(monkeypatch):
    """Only retention ignores them. The loader uses the same `CommitQueue`."""
    initialize = Retention.__init__

    def initialize_with_proxy(retention, *arguments, **options):
        initialize(retention, *arguments, **options)
        retention._commits = CommitQueueProxy(retention._commits, retention._guard)

    monkeypatch.setattr(Retention, "__init__", initialize_with_proxy)


def expire_during_resizes(monkeypatch):
    monkeypatch.setattr(SlotGuard, "is_moving", lambda *_: False)


def ignore_stored_call_ids(monkeypatch):
    find_program = CallIndex.find_program
    monkeypatch.setattr(
        CallIndex, "find_program", lambda self, keys, _: find_program(self, keys, {})
    )


def find_every_key_absent(monkeypatch):
    monkeypatch.setattr(SqliteDatabase, "are_keys_absent", lambda *_: True)


def copy_only_the_first_cell(monkeypatch):
    choose_next_cell = backup.choose_next_cell
    monkeypatch.setattr(
        backup, "choose_next_cell", lambda *arguments: choose_next_cell(*arguments) and None
    )


@pytest.mark.parametrize(
    ("break_build", "message"),
    [
        (ignore_commits_in_flight, "retention: .* changed at"),
        (ignore_stored_call_ids, "P1: "),
        (find_every_key_absent, "P1: "),
        (copy_only_the_first_cell, "backup: the restore failed|P1: .* got 404"),
    ],
)
def test_fleet_simulation_catches_broken_build(break_build, message, monkeypatch):
    break_build(monkeypatch)
    with pytest.raises(AssertionError, match=message):
        for seed in range(1, 200, 2):
            FleetScenario(seed).run()


def test_fleet_simulation_catches_an_expiry_during_a_move(monkeypatch):
    expire_during_resizes(monkeypatch)
    message = "backup: .* holds the text|retention: .* expired before|P1: .* was deleted at"
    with pytest.raises(AssertionError, match=message):
        for seed in range(1, 200, 2):
            SlowSweepScenario(seed).run()
