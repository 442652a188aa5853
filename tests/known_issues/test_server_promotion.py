"""Open bugs in the promotion and the moves of calls on real servers."""

from plas.engine.adapter.slots import QUEUED_DELAY_S
from plas.protocol.sampling import Sampling
from tests.engine.server_harness import Harness
from tests.engine.test_reserved_slots import LONG, PROMOTED
from tests.known_issues.marks import check_promise, mark_open_bug, parametrize_trigger

SLOT_COUNT = 16


@parametrize_trigger("stated_count", "a generic server cannot be measured", SLOT_COUNT, None)
def test_short_call_gets_a_slot_beside_long_streams(stated_count):
    harness = Harness("generic", max_num_seqs=stated_count)
    harness.engine.requests.slots.decrease(SLOT_COUNT, QUEUED_DELAY_S, 0.0)
    for attempt_id in range(SLOT_COUNT):
        harness.dispatch_call(attempt_id, sampling=LONG)
        if attempt_id in harness.open_requests:
            harness.generate_tokens(attempt_id, 1)
    harness.dispatch_call(100, sampling=Sampling(5), priority=PROMOTED, tenant="other")
    with check_promise():
        assert 100 in list(harness.open_requests)[:SLOT_COUNT]


@mark_open_bug("a stream keeps its slot, and one of up to 1,024 tokens can take the reserve")
def test_other_tenant_gets_a_slot_beside_the_streams_of_a_tenant_that_was_alone():
    harness = Harness(max_num_seqs=SLOT_COUNT)
    for attempt_id in range(SLOT_COUNT):
        harness.dispatch_call(attempt_id, sampling=Sampling(1000))
        harness.generate_tokens(attempt_id, 1)
    harness.dispatch_call(100, sampling=Sampling(5), tenant="other")
    with check_promise():
        assert 100 in harness.open_requests
