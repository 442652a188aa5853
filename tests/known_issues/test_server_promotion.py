"""Open bugs in the promotion and the moves of calls on real servers."""

from plas.engine.adapter.slots import QUEUED_DELAY_S
from plas.engine.adapter.timeouts import QUEUE_TIMEOUT_S
from plas.protocol.engines import Finished
from plas.protocol.priority import Priority
from plas.protocol.sampling import Sampling
from plas.protocol.segments import pack_segment
from tests.engine.server_harness import THRESHOLD_S, Harness
from tests.engine.test_reserved_slots import LONG, PROMOTED
from tests.known_issues.marks import check_promise, mark_open_bug, parametrize_trigger

SLOT_COUNT = 16


@parametrize_trigger("stated_count", "a measured slot count has no reserve", SLOT_COUNT, None)
def test_short_call_gets_a_slot_beside_long_streams(stated_count):
    harness = Harness(max_num_seqs=stated_count)
    harness.engine.requests.slots.decrease(SLOT_COUNT, QUEUED_DELAY_S, 0.0)
    for attempt_id in range(SLOT_COUNT):
        harness.dispatch_call(attempt_id, sampling=LONG)
        if attempt_id in harness.open_requests:
            harness.generate_tokens(attempt_id, 1)
    harness.dispatch_call(100, sampling=Sampling(5), priority=PROMOTED, tenant="other")
    with check_promise():
        assert 100 in list(harness.open_requests)[:SLOT_COUNT]


@mark_open_bug("only the requests beyond the server's slots return for promotion")
def test_call_behind_promoted_prefills_inside_a_server_is_promoted():
    harness = Harness(max_num_seqs=256)

    def dispatch_promoted_call(attempt_id):
        prompt = pack_segment(attempt_id, 90_000)
        harness.dispatch_call(attempt_id, prompt=prompt, priority=PROMOTED)

    harness.dispatch_call(0)
    assert 0 in harness.open_requests
    dispatch_promoted_call(1)
    harness.reported_prompt_tokens = 90_000
    for attempt_id in range(1, int(THRESHOLD_S)):  # This takes almost twice the threshold.
        dispatch_promoted_call(attempt_id + 1)
        harness.advance_time(2)
        harness.generate_tokens(attempt_id, 1)
        harness.complete_request(attempt_id)
    with check_promise():
        assert 0 in {report.attempt_id for report in harness.list_reports(Finished)}


@mark_open_bug("a host orders promoted attempts by their arrival")
def test_returned_promoted_call_stays_before_later_promotions():
    harness = Harness(max_num_seqs=1)
    harness.dispatch_call(0, sampling=LONG)
    for second in range(int(QUEUE_TIMEOUT_S) + 3):
        if second in (1, 6):
            harness.dispatch_call(second, priority=PROMOTED, waited_s=THRESHOLD_S)
        harness.generate_tokens(0, 10)
        harness.advance_time(1)
    assert [report.attempt_id for report in harness.list_reports(Finished)] == [1]
    waited_s = THRESHOLD_S + harness.now - 1
    priority = Priority(overdue_in_s=THRESHOLD_S - waited_s)
    harness.dispatch_call(11, program_id="p1", attempt=2, priority=priority, waited_s=waited_s)
    harness.complete_request(0)
    with check_promise():
        assert list(harness.open_requests) == [11]


@mark_open_bug("the bound assumes the fleet's longest prompt on its slowest engine")
def test_one_slow_server_with_a_short_context_keeps_the_bound_below_a_day(harness):
    harness.add_host(is_server=True, speed=0.002, context_tokens=4096, max_num_seqs=1)
    harness.advance(2, *harness.hosts.values())
    with check_promise():
        assert harness.get_stats().worst_case_bound_s < 86_400


@mark_open_bug("a stream keeps its slot, and one of up to 1,024 tokens can take the reserve")
def test_other_tenant_gets_a_slot_beside_the_streams_of_a_tenant_that_was_alone():
    harness = Harness(max_num_seqs=SLOT_COUNT)
    for attempt_id in range(SLOT_COUNT):
        harness.dispatch_call(attempt_id, sampling=Sampling(1000))
        harness.generate_tokens(attempt_id, 1)
    harness.dispatch_call(100, sampling=Sampling(5), tenant="other")
    with check_promise():
        assert 100 in harness.open_requests
