"""A call that has waited past the threshold is not passed, in the host or inside its server."""

import random

import pytest

from plas.engine.adapter.engine import REVIEW_INTERVAL_S
from plas.engine.adapter.load_tracker import LoadTracker
from plas.engine.adapter.server_load import ServerLoad
from plas.engine.adapter.timeouts import QUEUE_TIMEOUT_S
from plas.protocol.engines import Abort, Finished, Grant, SetService
from plas.protocol.priority import WAIT_TIMEOUT_CAUSE, Priority
from plas.protocol.sampling import Sampling
from plas.protocol.segments import pack_segment
from tests.engine.server_harness import LARGE_CEILING_US, THRESHOLD_S, Harness
from tests.engine.test_reserved_slots import LONG, PROMOTED
from tests.known_issues.test_unbounded_work import count_function_calls

FOREGROUND = Priority(slowdown_target=2.0)


def run_promoted_calls(harness, duration_s):
    """Keep a promoted prefill in the server, and return the priority of each."""
    priorities = []
    for attempt_id in range(1, int(duration_s / 2)):
        harness.dispatch_call(attempt_id, prompt=pack_segment(attempt_id, 9000), priority=PROMOTED)
        priorities.append(harness.open_requests[attempt_id].get("priority"))
        harness.advance_time(2)
        harness.generate_tokens(attempt_id, 1)
        harness.complete_request(attempt_id)
    return priorities


def test_stream_behind_promoted_prefills_inside_a_server_returns_for_promotion():
    harness = Harness(max_num_seqs=256)
    harness.dispatch_call(0)
    run_promoted_calls(harness, THRESHOLD_S + 6)
    result = harness.get_result(0)
    assert result.finish_reason == WAIT_TIMEOUT_CAUSE
    assert THRESHOLD_S <= result.engine_s <= THRESHOLD_S + 2


@pytest.mark.parametrize(("kind", "is_passed"), [("vllm", False), ("generic", True)])
def test_stream_stays_if_its_prefill_or_hidden_reasoning_can_explain_its_wait(kind, is_passed):
    harness = Harness(kind, max_num_seqs=256)
    harness.dispatch_call(0)
    run_promoted_calls(harness, 6 if is_passed else 0)
    harness.advance_time(2 * THRESHOLD_S)
    assert 0 in harness.open_requests


@pytest.mark.parametrize("is_streaming", [False, True])
def test_overdue_request_that_cannot_return_is_not_passed(is_streaming):
    harness = Harness(max_num_seqs=256, priority_sign=1)
    harness.dispatch_call(0, 10**6, is_streaming=is_streaming)
    if is_streaming:  # The server preempts it after this token.
        harness.generate_tokens(0, 1)
    own_priority = harness.open_requests[0]["priority"]
    priorities = run_promoted_calls(harness, THRESHOLD_S + 20)
    # The output of one call with its priority shows that it has left the queue.
    index = int(THRESHOLD_S / 2)
    assert priorities == [0] * index + [own_priority] + [0] * (len(priorities) - index - 1)
    assert own_priority > 0
    assert harness.complete_request(0).was_promoted


def test_unstreamed_request_that_the_load_reports_show_running_changes_no_priority():
    harness = Harness(max_num_seqs=256, priority_sign=1)
    harness.dispatch_call(0, 10**6, is_streaming=False, sampling=LONG)
    harness.advance_time(THRESHOLD_S - 5)
    LoadTracker(harness.engine.requests).record_load(ServerLoad(1, 0, 100), harness.now)
    assert set(run_promoted_calls(harness, 20)) == {0}


def test_unstreamed_request_behind_the_requests_of_another_client_is_not_passed():
    harness = Harness(max_num_seqs=256, priority_sign=1)
    harness.dispatch_call(0, 10**6, is_streaming=False, sampling=LONG)
    harness.advance_time(THRESHOLD_S - 5)
    LoadTracker(harness.engine.requests).record_load(ServerLoad(4, 1, 100), harness.now)
    assert max(run_promoted_calls(harness, 20)) > 0


def start_returned_call():
    """Call 1 returns to its shard, while call 6 has been promoted later and still waits."""
    harness = Harness(max_num_seqs=1)
    harness.dispatch_call(0, sampling=LONG)
    while not harness.list_reports(Finished):
        if harness.now in (1, 3):
            attempt_id = 1 if harness.now == 1 else 6
            harness.dispatch_call(attempt_id, priority=PROMOTED, waited_s=THRESHOLD_S)
        harness.generate_tokens(0, 10)
        harness.advance_time(1)
    assert harness.get_result(1).engine_s == QUEUE_TIMEOUT_S
    return harness


@pytest.mark.parametrize("is_slot_free_first", [False, True])
def test_returned_promoted_call_stays_before_later_promotions(is_slot_free_first):
    harness = start_returned_call()
    if is_slot_free_first:
        harness.complete_request(0)
    waited_s = THRESHOLD_S + harness.now - 1
    harness.dispatch_call(11, program_id="p1", attempt=2, priority=PROMOTED, waited_s=waited_s)
    if not is_slot_free_first:
        harness.complete_request(0)
    harness.advance_time(0)
    assert list(harness.open_requests) == [11]


def test_slot_waits_only_briefly_for_a_returned_call():
    harness = start_returned_call()
    harness.complete_request(0)
    harness.advance_time(REVIEW_INTERVAL_S)
    assert list(harness.open_requests) == [6]


def test_program_with_many_promoted_calls_passes_a_waiting_call_once():
    harness = Harness(max_num_seqs=1)
    harness.dispatch_call(0)
    for attempt_id in (1, 2, 3):
        fields = {"program_id": "wide", "call_id": f"c{attempt_id}"}
        harness.dispatch_call(attempt_id, priority=PROMOTED, waited_s=2 * THRESHOLD_S, **fields)
    harness.dispatch_call(4, priority=PROMOTED, waited_s=THRESHOLD_S)
    order = []
    while harness.open_requests:
        order += harness.open_requests
        harness.complete_request(order[-1])
    assert order == [0, 1, 4, 2, 3]


@pytest.mark.parametrize("cause", ["slots", "reserve", "pacing", "grant"])
def test_work_of_a_dispatch_does_not_grow_with_the_waiting_attempts(cause):
    def count_work(waiting_count):
        harness = Harness(max_num_seqs=1 if cause == "slots" else 8)
        for attempt_id in range(7 if cause == "reserve" else 1):
            harness.dispatch_call(attempt_id, sampling=LONG, priority=Priority(1.01))
            harness.generate_tokens(attempt_id, 1)

        def dispatch_call(attempt_id):
            prompt = pack_segment(attempt_id, 50_000)
            harness.dispatch_call(attempt_id, sampling=LONG, prompt=prompt, ceiling_us=0)
            if cause != "grant":
                harness.engine.handle_command(Grant(0, attempt_id, LARGE_CEILING_US), 0.0)

        open_count = len(harness.open_requests)
        for attempt_id in range(100, 100 + waiting_count):
            dispatch_call(attempt_id)
        assert len(harness.open_requests) == open_count
        return count_function_calls(dispatch_call, 99)

    assert count_work(200) <= count_work(10)


@pytest.mark.parametrize("seed", range(20))
def test_single_commands_send_the_same_requests_as_a_pass_over_all_attempts(seed):
    def run_commands(visits_all):
        rng, harness, history = random.Random(seed), Harness(max_num_seqs=4), []
        for attempt_id in range(200):
            target_id, kind = rng.randrange(max(0, attempt_id - 9), attempt_id + 1), rng.random()
            if kind < 0.4:
                harness.dispatch_call(
                    attempt_id,
                    rng.randrange(10**6),
                    tenant=rng.choice("ab"),
                    priority=rng.choice([FOREGROUND, FOREGROUND, PROMOTED]),
                    sampling=rng.choice([LONG, Sampling(5)]),
                    ceiling_us=rng.choice([0, LARGE_CEILING_US]),
                )
            elif kind < 0.7:
                commands = Grant(0, target_id, LARGE_CEILING_US), SetService(0, target_id, 0)
                command = rng.choice([*commands, Abort(0, target_id)])
                harness.engine.handle_command(command, harness.now)
            elif harness.open_requests:
                harness.complete_request(rng.choice(list(harness.open_requests)))
            if visits_all:
                harness.engine.advance(harness.now)
            history.append(list(harness.open_requests))
            harness.advance_time(0.25)
        return history

    assert run_commands(visits_all=False) == run_commands(visits_all=True)
