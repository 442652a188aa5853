"""A change has no effect once another one has missed its program since its arrival."""

import math
import random
from types import SimpleNamespace

import pytest

from plas.protocol import calls
from plas.protocol.moves import ExportProgram, ImportProgram, ListPrograms, Move, PurgeTenantText
from plas.protocol.routing import build_program_key
from plas.scheduler.core import late_changes
from tests.scheduler.guarded_shard import patch_slot_guard
from tests.scheduler.shard_harness import GATEWAY_PEER

CHANGES = [(calls.DeleteProgram,), (calls.FinishProgram,), (calls.CancelCall, "c0")]


@pytest.mark.parametrize("change", CHANGES)
@pytest.mark.parametrize("event", ["none", "takeover", "eviction"])
def test_only_a_change_from_before_the_miss_is_rejected(harness, monkeypatch, change, event):
    monkeypatch.setattr(late_changes, "MAX_MISS_COUNT", 1)
    harness.advance(1, harness.host)
    assert harness.send(*change)[0].code == "program_not_found"
    if event == "eviction":
        harness.program_id = "other"
        harness.send(*change)
        harness.program_id = "p"
    harness.submit("c0")
    harness.advance(2, harness.host)
    if event == "takeover":
        harness.send(calls.GetProgram)  # Its commit logs the retention clock.
        harness.now -= 500
        harness.restart()
    assert harness.send(*change, arrived_at=harness.now - 2.5)[0].code == "outcome_unknown"
    assert harness.send(calls.GetProgram)[0].status == "active"
    assert harness.get_call("c0").status != "cancelled"
    assert not isinstance(harness.send(*change, arrived_at=harness.now - 1.5)[0], calls.Error)


def test_misses_of_one_tenant_reject_no_change_of_another(harness, monkeypatch):
    monkeypatch.setattr(late_changes, "MAX_MISS_COUNT", 2)
    harness.submit("c0")
    for index in range(5):
        request = calls.DeleteProgram(-1 - index, 0, "other", f"p{index}")
        harness.shard.handle_request(GATEWAY_PEER, request, harness.now)
        harness.commit()
        assert harness.replies[request.request_id][0].code == "program_not_found"
    assert harness.send(calls.DeleteProgram, arrived_at=harness.now - 1)[0].status == "deleted"


@pytest.mark.parametrize("seed", range(5))
def test_no_eviction_forgets_a_miss(monkeypatch, seed):
    monkeypatch.setattr(late_changes, "MAX_MISS_COUNT", 3)
    monkeypatch.setattr(late_changes, "MAX_TOTAL_MISS_COUNT", 8)
    changes = late_changes.LateChanges(SimpleNamespace(uptime_s=0.0), None, 1.0, 0.0)
    generator, missed_at = random.Random(seed), {}
    for now in range(500):
        key = build_program_key(f"t{generator.randrange(5)}", f"p{generator.randrange(8)}")
        changes.record_miss(key, now, age_s := generator.randrange(10))
        missed_at[key] = max(now - age_s, missed_at.get(key, -math.inf))
        assert all(changes.get_miss_time(key) >= time for key, time in missed_at.items())
        assert sum(len(item.missed_at) for item in changes._tenants.values()) <= 8


def test_miss_of_another_program_rejects_nothing(harness):
    harness.submit("c0")
    harness.program_id = "other"
    harness.send(calls.DeleteProgram)
    harness.program_id = "p"
    assert harness.send(calls.DeleteProgram, arrived_at=harness.now - 1)[0].status == "deleted"


@pytest.mark.parametrize("change", CHANGES)
def test_miss_of_a_call_rejects_only_the_changes_of_that_call(harness, change):
    harness.submit("c0")
    assert harness.send(calls.CancelCall, "c1")[0].code == "call_not_found"
    harness.submit("c1")
    arrived_at = harness.now - 1
    assert harness.send(calls.CancelCall, "c1", arrived_at=arrived_at)[0].code == "outcome_unknown"
    assert not isinstance(harness.send(*change, arrived_at=arrived_at)[0], calls.Error)


def test_completed_deletion_of_a_tenant_rejects_an_earlier_one(build_harness, monkeypatch):
    patch_slot_guard(monkeypatch)
    harness = build_harness()
    harness.shard.handle_resize_request(GATEWAY_PEER, PurgeTenantText(-1, 0, "t", 0), harness.now)
    harness.submit("c0")
    [reply] = harness.send(calls.DeleteProgram, arrived_at=harness.now - 1)
    assert reply.code == "outcome_unknown"


def test_next_owner_rejects_a_change_from_before_the_end_of_a_resize(build_harness, monkeypatch):
    patch_slot_guard(monkeypatch)
    harness, request = build_harness(), ListPrograms(-1, 0, 0, None, ends_resize=True)
    harness.shard.handle_resize_request(GATEWAY_PEER, request, harness.now)
    harness.submit("c0")
    harness.restart()
    [reply] = harness.send(calls.DeleteProgram, arrived_at=harness.now - 1)
    assert reply.code == "outcome_unknown"


@pytest.mark.parametrize("has_program", [False, True])
def test_miss_moves_to_a_shard_with_another_clock(build_harness, monkeypatch, has_program):
    patch_slot_guard(monkeypatch)
    source, target = build_harness(), build_harness()
    target.advance(100, target.host)
    source.send(calls.DeleteProgram)
    if has_program:
        source.submit("c0")
        source.host.complete_next()
    source.advance(2, source.host)
    move = Move(build_program_key("t", "p"), 1, 1, (0, 0), (1, 0))
    source.shard.handle_resize_request(
        GATEWAY_PEER, ExportProgram(-1, 0, move, 0, False), source.now
    )
    source.commit()
    request = ImportProgram(-1, 0, move, source.replies[-1][-1])
    target.shard.handle_resize_request(GATEWAY_PEER, request, target.now)
    target.commit()
    target.submit("c1")
    assert (
        target.send(calls.DeleteProgram, arrived_at=target.now - 2.5)[0].code == "outcome_unknown"
    )
    assert target.send(calls.DeleteProgram, arrived_at=target.now - 1.5)[0].status == "deleted"
