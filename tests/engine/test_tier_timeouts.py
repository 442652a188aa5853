"""A load, or a tier that fails, is not mistaken for a full or a hung server."""

import pytest

from plas.engine.adapter.load_tracker import LoadTracker
from plas.engine.adapter.server_load import ServerLoad
from plas.engine.adapter.timeouts import is_stalled
from plas.protocol.engines import Finished
from plas.protocol.priority import Priority
from plas.protocol.segments import pack_segment
from plas.protocol.tiers import AGE_BIN_COUNT, LoadProfile, StoredContext, TierEstimate
from tests.engine.server_harness import Harness

HISTORY_TOKENS = 90_000
"""Their recompute takes 2.4 s."""
SLOT_COUNT = 16


def create_harness(load_s):
    harness = Harness(max_num_seqs=SLOT_COUNT, cache_tokens=10**7)
    profile = LoadProfile((1.0,) * AGE_BIN_COUNT, (load_s / HISTORY_TOKENS,) * AGE_BIN_COUNT)
    harness.engine.requests.cache.tiers.estimate = TierEstimate(True, True, 16, profile, profile)
    return harness


def dispatch_stored_call(harness, attempt_id, **fields):
    prompt = pack_segment(attempt_id, HISTORY_TOKENS) + pack_segment(0, 10)
    stored = StoredContext(HISTORY_TOKENS)
    harness.dispatch_call(attempt_id, prompt=prompt, stored=stored, priority=Priority(2), **fields)


def test_streams_that_wait_for_the_link_keep_their_slots():
    harness = create_harness(load_s=2.0)
    requests, tracker = harness.engine.requests, LoadTracker(harness.engine.requests)
    harness.dispatch_call(0)
    for attempt_id in range(1, 11):
        dispatch_stored_call(harness, attempt_id)
    for second in range(1, 20):
        running_count = 1 + second // 2
        for _ in range(100):
            harness.advance_time(0.01)
            for attempt_id in range(running_count):
                harness.generate_tokens(attempt_id, 1)
        load = ServerLoad(running_count, 11 - running_count, 100 * second)
        tracker.record_load(load, harness.now)
    assert not harness.list_reports(Finished)
    assert requests.slots.count == SLOT_COUNT


def test_loading_requests_in_the_servers_queue_do_not_lower_the_slots():
    harness = create_harness(load_s=2.0)
    requests, tracker = harness.engine.requests, LoadTracker(harness.engine.requests)
    for attempt_id in range(10):
        dispatch_stored_call(harness, attempt_id, is_streaming=False)
    for second in range(1, 7):
        harness.advance_time(1.0)
        tracker.record_load(ServerLoad(1, 10 - second // 2 - 1, 100 * second), harness.now)
    assert requests.slots.count == SLOT_COUNT


@pytest.mark.parametrize("is_streaming", [True, False])
def test_stall_deadline_allows_for_the_recompute_of_a_context_that_should_load(is_streaming):
    harness = create_harness(load_s=0.1)
    dispatch_stored_call(harness, 0, is_streaming=is_streaming)
    requests = harness.engine.requests
    assert not is_stalled(requests, 2.0, 9.0)
    assert is_stalled(requests, 2.0, 12.0)
