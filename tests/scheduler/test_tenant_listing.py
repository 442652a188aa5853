"""Repeated passes of a tenant's deletion get past any number of tombstones."""

import pytest

from plas.protocol import calls
from plas.protocol.moves import ListPrograms
from plas.protocol.routing import build_program_key
from plas.protocol.slots import CellEntry, build_initial_map
from plas.scheduler.core.slot_guard import SlotGuard
from plas.scheduler.resize import exports
from tests.scheduler.guarded_shard import fail_over_with_map
from tests.scheduler.shard_harness import GATEWAY_PEER


def store_program(harness, program_id, request_type):
    harness.program_id = program_id
    harness.submit("c0")
    harness.complete_all()
    harness.send(request_type)


@pytest.fixture
def harness(build_harness, monkeypatch):
    """Five pages of tombstones precede the finished program `z`."""
    monkeypatch.setattr(exports, "LISTED_KEY_COUNT", 2)
    harness = build_harness()
    fail_over_with_map(harness, build_initial_map([CellEntry(1)]))
    harness.host.attach()
    for index in range(10):
        store_program(harness, f"p{index}", calls.DeleteProgram)
    store_program(harness, "z", calls.FinishProgram)
    return harness


def list_keys(harness, page_count):
    keys, after_key = [], build_program_key("t", "")
    for _ in range(page_count):
        request = ListPrograms(-1, 0, 0, after_key, "t")
        harness.shard.handle_resize_request(GATEWAY_PEER, request, harness.now)
        harness.commit()
        keys += harness.replies[-1][-1].keys
        if (after_key := harness.replies[-1][-1].last_key) is None:
            break
    return keys


def test_short_passes_reach_the_program_after_the_tombstones(harness):
    expected = [build_program_key("t", "z")]
    assert [list_keys(harness, 2) for _ in range(4)] == [[], [], expected, expected]


def test_pass_finds_a_later_program_among_the_skipped_tombstones(harness):
    list_keys(harness, 10)
    store_program(harness, "p1a", calls.FinishProgram)
    for _ in range(2):
        assert list_keys(harness, 10) == [build_program_key("t", id_) for id_ in ("p1a", "z")]


def test_resize_filters_the_live_programs_over_several_commits(harness, monkeypatch):
    monkeypatch.setattr(exports, "FILTERED_KEYS_PER_COMMIT", 2)
    for harness.program_id in "abcde":
        harness.submit("c0")
    checked_keys = []
    monkeypatch.setattr(SlotGuard, "owns_slot", lambda _, key: checked_keys.append(key))
    harness.shard.handle_resize_request(GATEWAY_PEER, ListPrograms(-1, 0, 0, None), harness.now)
    assert len(checked_keys) == 2
    harness.commit()
    assert harness.replies[-1][-1].keys == [build_program_key("t", id_) for id_ in "abcde"]
