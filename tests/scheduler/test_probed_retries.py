"""Retries of calls without an ID whose first request is not yet known to be gone."""

import random

import pytest

from plas.protocol import calls
from plas.protocol.engines import Dispatch, Progress
from plas.protocol.message_sizes import MIN_BULK_BYTES
from plas.protocol.moves import ExportProgram, Move, Redirect
from plas.protocol.routing import SUCCESSOR_SEPARATOR, build_program_key
from plas.scheduler.state.deliveries import LARGE_RESULT_TICKS
from tests.scheduler import shard_harness
from tests.scheduler.guarded_shard import patch_slot_guard
from tests.scheduler.test_retries import submit
from tests.scheduler.test_undelivered_results import get_call_id, resend

FIRST_PEER, SECOND_PEER = 100, 101


class Gateways:
    """Sends requests through several peers, and stands in for the driver's part in probes."""

    def __init__(self, harness, monkeypatch):
        self._harness, self._monkeypatch = harness, monkeypatch
        self._numbers = {}
        harness.shard.probes.is_enabled = True

    def select_peer(self, peer):
        self._monkeypatch.setattr(shard_harness, "GATEWAY_PEER", peer)

    def submit(self, peer, call_id, **fields):
        self.select_peer(peer)
        return submit(self._harness, call_id, **fields)

    def unsubscribe(self, peer, replies):
        self.select_peer(peer)
        self._harness.unsubscribe(replies)

    def answer_probes(self, peer):
        harness, probes = self._harness, self._harness.shard.probes
        self._numbers.update(probes.take_requests())
        probes.record_answer(peer, self._numbers.get(peer, -1))
        harness.shard.release_probed_retries(harness.now)
        harness.commit()

    def advance(self, tick_count):
        for _ in range(tick_count):
            self._harness.shard.probes.count_tick()
            self._harness.advance(0.25, self._harness.host)


@pytest.fixture
def gateways(harness, monkeypatch):
    return Gateways(harness, monkeypatch)


@pytest.mark.parametrize("has_left", [False, True])
def test_retry_waits_for_the_answer_of_the_first_gateway(gateways, has_left):
    first = gateways.submit(FIRST_PEER, "first")
    retry = gateways.submit(SECOND_PEER, "retry", is_retry=True)
    assert retry == []
    if has_left:
        gateways.unsubscribe(FIRST_PEER, first)
    gateways.answer_probes(FIRST_PEER)
    assert get_call_id(retry[0]) == ("first" if has_left else "retry")
    assert [type(reply) for reply in first] == [calls.Admitted]


@pytest.mark.parametrize("fields", [{}, {"is_retry": True, "retry_key": b"other body"}])
def test_other_requests_wait_for_no_probe(gateways, fields):
    gateways.submit(FIRST_PEER, "first")
    assert get_call_id(gateways.submit(SECOND_PEER, "other", **fields)[0]) == "other"


@pytest.mark.parametrize("ends", ["before", "meanwhile", "after"])
def test_one_retry_takes_the_call_of_a_gateway_that_does_not_answer(harness, gateways, ends):
    first = gateways.submit(FIRST_PEER, "first")
    if ends == "before":
        harness.host.complete_next()
    retries = [gateways.submit(SECOND_PEER, name, is_retry=True) for name in ("retry", "other")]
    if ends == "meanwhile":
        harness.host.complete_next()
    gateways.advance(6)
    assert [get_call_id(replies[0]) for replies in retries] == ["first", "other"]
    gateways.answer_probes(FIRST_PEER)
    assert [type(reply) for reply in first] == [calls.Admitted, Redirect]
    assert resend(harness, "first")[0].code == "call_claimed"


@pytest.mark.parametrize("has_answered", [False, True])
def test_retry_takes_no_stream_that_its_gateway_has_started(harness, gateways, has_answered):
    gateways.select_peer(FIRST_PEER)
    first = harness.submit("first", retry_key=b"body", is_inferred=True, wait=calls.Wait.STREAM)
    [dispatch] = harness.host.take_commands(Dispatch)
    harness.host.report(Progress(0, dispatch.attempt_id, 10, 10, 1, 0, "seen"))
    gateways.advance(1)
    if has_answered:
        gateways.answer_probes(FIRST_PEER)
    gateways.advance(1)
    retry = gateways.submit(SECOND_PEER, "retry", is_retry=True)
    gateways.advance(6)
    assert get_call_id(retry[0]) == ("retry" if has_answered else "first")
    assert (type(first[-1]) is Redirect) != has_answered


def test_retry_waits_for_the_close_of_a_started_stream(harness, gateways):
    gateways.select_peer(FIRST_PEER)
    first = harness.submit("first", retry_key=b"body", is_inferred=True, wait=calls.Wait.STREAM)
    [dispatch] = harness.host.take_commands(Dispatch)
    harness.host.report(Progress(0, dispatch.attempt_id, 10, 10, 1, 0, "seen"))
    gateways.advance(1)
    gateways.answer_probes(FIRST_PEER)
    gateways.advance(1)
    retry = gateways.submit(SECOND_PEER, "retry", is_retry=True)
    gateways.unsubscribe(FIRST_PEER, first)
    gateways.answer_probes(FIRST_PEER)
    assert get_call_id(retry[0]) == "first"


@pytest.mark.parametrize("has_answered", [False, True])
def test_result_leaves_only_for_a_gateway_that_has_answered(harness, gateways, has_answered):
    first = gateways.submit(FIRST_PEER, "first")
    harness.host.complete_next()
    if has_answered:
        gateways.answer_probes(FIRST_PEER)
    assert (type(first[-1]) is calls.CallState) == has_answered
    harness.shard.handle_disconnect(FIRST_PEER)
    retry = gateways.submit(SECOND_PEER, "retry", is_retry=True)
    assert get_call_id(retry[0]) == ("retry" if has_answered else "first")


def test_deletion_releases_a_withheld_result(harness, gateways):
    first = gateways.submit(FIRST_PEER, "first")
    harness.host.complete_next()
    harness.send(calls.DeleteProgram)
    assert first[-1].call.status == "completed"


@pytest.mark.parametrize("seed", range(40))
def test_each_client_gets_its_own_sample_from_one_run(harness, gateways, seed):
    """Each client times out once at a stopped gateway, or stays at a running one."""
    generator, client_count = random.Random(seed), 6
    peers = [generator.choice([FIRST_PEER, SECOND_PEER]) for _ in range(client_count)]
    requests = [gateways.submit(peer, f"c{index}") for index, peer in enumerate(peers)]
    pending = [index for index, peer in enumerate(peers) if peer == FIRST_PEER]
    dispatches = harness.host.take_commands(Dispatch)
    while pending or dispatches:
        action = generator.randrange(3)
        if action == 0 and pending:
            index = pending.pop()
            requests[index] = gateways.submit(SECOND_PEER, f"retry{index}", is_retry=True)
        elif action == 1 and dispatches:
            dispatch = dispatches.pop(generator.randrange(len(dispatches)))
            harness.host.report(shard_harness.build_finished(dispatch))
        else:
            gateways.advance(1)
        gateways.answer_probes(SECOND_PEER)
    for _ in range(8):
        gateways.advance(1)
        gateways.answer_probes(SECOND_PEER)
    call_ids = sorted(replies[-1].call.call_id for replies in requests)
    assert call_ids == [f"c{index}" for index in range(client_count)]
    assert not harness.host.take_commands(Dispatch)


@pytest.mark.parametrize("has_left", [False, True])
@pytest.mark.parametrize("tick_count", [0, 10])
def test_request_that_a_retry_has_overtaken_runs_only_if_its_client_waits(
    harness, gateways, has_left, tick_count
):
    gateways.submit(SECOND_PEER, "retry", is_retry=True)
    first = gateways.submit(FIRST_PEER, "first")
    gateways.advance(tick_count)
    if has_left:
        gateways.unsubscribe(FIRST_PEER, first)
    gateways.answer_probes(FIRST_PEER)
    assert list(map(get_call_id, first)) == ["first"] * (not has_left)
    assert len(harness.host.take_commands(Dispatch)) == 2 - has_left


def send_large_result(harness, gateways, tick_count=20):
    """Return the replies of a request whose result has left `tick_count` ticks ago."""
    replies = gateways.submit(FIRST_PEER, "first", ends_program=True)
    harness.host.complete_next(text="x" * MIN_BULK_BYTES)
    gateways.answer_probes(FIRST_PEER)
    gateways.advance(tick_count)
    assert type(replies[-1]) is calls.CallState
    return replies


def report_result(harness, replies, is_waiting):
    route = replies[0].request_id, 0, "t", "program-first"
    report = calls.AbandonCall(*route, "first", "first", b"body", is_waiting)
    harness.shard.handle_request(FIRST_PEER, report, harness.now)
    harness.commit()


@pytest.mark.parametrize("event", ["exit", "pause", "unsubscription", "answer"])
def test_retry_joins_a_returned_result_unless_its_request_still_waits(harness, gateways, event):
    report_result(harness, first := send_large_result(harness, gateways), is_waiting=True)
    gateways.advance(2 * LARGE_RESULT_TICKS)
    if event == "exit":
        harness.shard.handle_disconnect(FIRST_PEER)
    elif event == "unsubscription":
        gateways.unsubscribe(FIRST_PEER, first)
    retry = gateways.submit(SECOND_PEER, "retry", is_retry=True)
    if event == "answer":
        gateways.answer_probes(FIRST_PEER)
    gateways.advance(8)
    assert get_call_id(retry[0]) == ("retry" if event == "answer" else "first")


@pytest.mark.parametrize("is_report_late", [False, True])
def test_no_retry_joins_a_returned_result_that_was_fetched_again(harness, gateways, is_report_late):
    first = send_large_result(harness, gateways)
    if not is_report_late:
        report_result(harness, first, is_waiting=True)
    assert get_call_id(resend(harness, "first")[0]) == "first"
    report_result(harness, first, is_waiting=True)
    harness.shard.handle_disconnect(FIRST_PEER)
    assert get_call_id(gateways.submit(SECOND_PEER, "retry", is_retry=True)[0]) == "retry"
    gateways.advance(LARGE_RESULT_TICKS)
    assert not harness.shard._abandoned.deliveries.by_request


@pytest.mark.parametrize("tick_count", [0, 20, 2 * LARGE_RESULT_TICKS])
def test_only_a_marked_retry_joins_a_result_whose_response_was_cut(harness, gateways, tick_count):
    report_result(harness, send_large_result(harness, gateways, tick_count), is_waiting=False)
    assert get_call_id(gateways.submit(FIRST_PEER, "other")[0]) == "other"
    assert get_call_id(gateways.submit(FIRST_PEER, "retry", is_retry=True)[0]) == "first"


@pytest.mark.parametrize("call_id", ["first", "retry"])
@pytest.mark.parametrize("is_final", [False, True])
@pytest.mark.parametrize("event", ["report", "report after a takeover", "unsubscription"])
def test_former_gateway_gives_no_retry_the_result_of_a_proxys_resend(
    harness, gateways, call_id, is_final, event
):
    first = gateways.submit(FIRST_PEER, "first", ends_program=True)
    if call_id == "retry":
        gateways.unsubscribe(FIRST_PEER, first)
        first = gateways.submit(FIRST_PEER, "retry", is_retry=True)
    harness.shard.handle_disconnect(FIRST_PEER, is_silent=True)
    if is_final:
        harness.host.complete_next(text="x" * MIN_BULK_BYTES)
    replies = gateways.submit(SECOND_PEER, call_id, is_retry=call_id == "retry")
    if not is_final:
        harness.host.complete_next(text="x" * MIN_BULK_BYTES)
    gateways.answer_probes(SECOND_PEER)
    assert (replies[-1].call.call_id, replies[-1].call.status) == ("first", "completed")
    gateways.advance(20)
    route = first[0].request_id, 0, "t", "program-first"
    if event == "report after a takeover":
        harness.restart()
    if event == "unsubscription":
        resent_request = calls.GetCall(*route, "first", calls.Wait.FINAL, claimant=call_id)
        messages = [resent_request, calls.Unsubscribe(*route)]
    else:
        messages = [calls.AbandonCall(*route, "first", call_id, b"body")]
    for message in messages:
        harness.shard.handle_request(FIRST_PEER, message, harness.now)
        harness.commit()
    other = gateways.submit(SECOND_PEER, "other", is_retry=True)
    gateways.answer_probes(SECOND_PEER)
    gateways.advance(20)
    assert get_call_id(other[0]) == "other"


@pytest.mark.parametrize("is_returned", [False, True])
def test_export_keeps_a_returned_result_for_a_retry(build_harness, monkeypatch, is_returned):
    def export_program(program_id, **fields):
        move = Move(build_program_key("t", program_id), 1, 1, (0, 0), (1, 0), **fields)
        request = ExportProgram(-1, 0, move, 0, defers_calls=False)
        harness.shard.handle_resize_request(FIRST_PEER, request, harness.now)
        harness.commit()
        return harness.replies[-1][-1].status

    patch_slot_guard(monkeypatch)
    harness = build_harness()
    first = send_large_result(harness, Gateways(harness, monkeypatch))
    if is_returned:
        report_result(harness, first, is_waiting=True)
    export_program("program-first")
    assert type(first[-1]) is (Redirect if is_returned else calls.CallState)
    fields = {"call_keys": (bytes(16),), "retry_key": b"body", "is_retry": True}
    status = export_program(f"program-first{SUCCESSOR_SEPARATOR}retry", **fields)
    assert (status == "retried") == is_returned
