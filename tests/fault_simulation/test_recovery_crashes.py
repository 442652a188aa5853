"""`plas init` and `plas recover` can be repeated after a crash at any point."""

import asyncio

import pytest
import uvloop

from plas.admin import claims
from plas.admin.initialize import initialize_fleet
from plas.admin.recovery_plan import Loss, RecoveryPlan
from plas.store.sqlite.client import SqliteClient
from plas.store.sqlite.database import SqliteDatabase
from plas.store.sqlite.messages import Hold, Release
from tests.fault_simulation import test_stale_stores
from tests.fault_simulation.fleet.recovery import RecoveryScenario
from tests.fault_simulation.fleet.session_recovery import SessionRecoveryScenario

start_fleet = test_stale_stores.start_fleet


@pytest.mark.parametrize("first_seed", [0, 2, 4])
def test_crashed_recoveries_lose_only_what_was_accepted(first_seed):
    for seed in (first_seed, first_seed + 1):
        print(f"seed {seed}")
        assert RecoveryScenario(seed).run()["crashed_recovery"] > 0


def test_crashed_recoveries_keep_the_programs_of_sessions_whole():
    counts = SessionRecoveryScenario(35).run()
    assert counts["crashed_recovery"] and counts["deletion"]


def test_session_recovery_simulation_catches_missing_forwarding_records(monkeypatch):
    monkeypatch.setattr(SqliteDatabase, "add_tombstones", lambda *_: None)
    with pytest.raises(AssertionError, match="P1"):
        for seed in range(10):
            SessionRecoveryScenario(seed).run()


def accept_every_loss(monkeypatch):
    monkeypatch.setattr(RecoveryPlan, "get_loss", lambda _: Loss.NONE)


def ignore_claims(monkeypatch):
    monkeypatch.setattr(claims, "_list_claims", lambda *_: {})


@pytest.mark.parametrize(
    ("break_build", "message"),
    [
        (accept_every_loss, "was lost without --accept-loss"),
        (ignore_claims, "the recovery has lost"),
    ],
)
def test_recovery_simulation_catches_broken_build(break_build, message, monkeypatch):
    break_build(monkeypatch)
    with pytest.raises(AssertionError, match=message):
        for seed in range(30):
            print(f"seed {seed}")
            RecoveryScenario(seed).run()


@pytest.mark.parametrize("write_count", range(6))
def test_interrupted_init_is_completed_by_its_repeat(start_fleet, monkeypatch, write_count):
    call, writes = SqliteClient._call, []

    async def hang_after_some_writes(client, operation):
        if isinstance(operation, Hold | Release):
            writes.append(operation)
            if len(writes) > write_count:
                await asyncio.Event().wait()
        return await call(client, operation)

    with monkeypatch.context() as patch:
        patch.setattr(SqliteClient, "_call", hang_after_some_writes)
        fleet = start_fleet(3)
        fleet.simulation.run_for(5)
    assert len(uvloop.run(initialize_fleet(fleet.config))) == min(3, 6 - write_count)
    fleet.expect_new_results()
