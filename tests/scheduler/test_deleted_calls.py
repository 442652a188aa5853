"""A `DeleteCall` removes one call, and leaves the other calls of its program as they are."""

import random

import pytest

from plas.protocol import calls
from plas.protocol.engines import Abort, Dispatch
from plas.scheduler.log.compaction import LogLimits
from tests.scheduler.shard_harness import GATEWAY_PEER, build_finished

PURGE_DURATION_S = 130


def complete_chain(harness, call_count, **fields):
    for index in range(call_count):
        harness.submit(f"c{index}", parent=f"c{index - 1}" if index else None, **fields)
        harness.complete_all()


def delete_call(harness, call_id):
    [reply] = harness.send(calls.DeleteCall, call_id)
    return getattr(reply, "code", "deleted")


def list_results(harness, after_sequence, limit):
    [reply] = harness.send(calls.GetResults, after_sequence, limit)
    return [call.call_id for call in reply.calls]


@pytest.mark.parametrize("state", ["live", "idle", "finished"])
@pytest.mark.parametrize("has_takeover", [False, True])
def test_deleted_call_is_unreadable_and_never_runs_again(harness, state, has_takeover):
    complete_chain(harness, 3)
    if state == "finished":
        harness.send(calls.FinishProgram)
    elif state == "idle":
        harness.advance(2 * harness.settings.idle_timeout_s, harness.host)
    assert (harness.get_stats().live_program_count == 1) == (state == "live")
    assert delete_call(harness, "c1") == "deleted"
    if has_takeover:
        harness.restart()
    assert delete_call(harness, "c1") == "program_deleted"
    for request_type in (calls.GetCall, calls.GetPrompt):
        assert harness.send(request_type, "c1")[0].code == "program_deleted"
    assert harness.submit("c1", parent="c0")[0].code == "program_deleted"
    assert (list_results(harness, 0, 9), list_results(harness, 1, 1)) == (["c0", "c2"], ["c2"])
    if state != "finished":
        assert harness.submit("c3", parent="c1")[0].code == "unknown_dependency"
        assert len(harness.send(calls.GetPrompt, "c2")[0].parts) == 3


def test_read_of_results_waits_after_a_deleted_last_call(harness):
    complete_chain(harness, 1)
    delete_call(harness, "c0")
    assert (replies := harness.send(calls.GetResults, 0, 9, True)) == []
    harness.submit("c1")
    harness.complete_all()
    assert [call.call_id for call in replies[0].calls] == ["c1"]


def test_open_call_is_cancelled(harness):
    replies = harness.submit("c0", wait=calls.Wait.FINAL)
    assert delete_call(harness, "c0") == "deleted"
    assert replies[0].call.status == "cancelled"
    assert len(harness.host.take_commands(Abort)) == 1
    harness.restart()
    assert harness.send(calls.GetCall, "c0")[0].code == "program_deleted"


@pytest.mark.parametrize("is_inferred", [False, True])
def test_only_an_inferred_program_is_deleted_with_its_last_call(harness, is_inferred):
    complete_chain(harness, 2, is_inferred=is_inferred, content=b"private text")
    delete_call(harness, "c0")
    assert harness.get_call("c1").status == "completed"
    delete_call(harness, "c1")
    [reply] = harness.send(calls.GetProgram)
    assert isinstance(reply, calls.Error) == is_inferred
    harness.advance(PURGE_DURATION_S, harness.host)
    assert not harness.is_stored(b"private text")


@pytest.mark.parametrize("seed", range(12))
def test_text_is_stored_exactly_while_a_remaining_call_builds_on_it(build_harness, seed):
    harness, rng = build_harness(log_limits=LogLimits(retained_s=30)), random.Random(seed)
    chains, open_ids = {}, []  # By remaining call, the IDs of its ancestors and its own.

    def complete_calls():
        while dispatches := harness.host.take_commands(Dispatch):
            for dispatch in dispatches:
                harness.host.report(build_finished(dispatch, text=f"output {dispatch.call_id}."))
        open_ids.clear()

    call_ids = [f"c{index}" for index in range(12)]
    for call_id in call_ids:
        parent = rng.choice([None, *(item for item in chains if item not in open_ids)])
        content = f"input {call_id}.".encode()
        harness.submit(call_id, content=content, parent=parent, retains_prompt=True)
        chains[call_id] = [*chains.get(parent, ()), call_id]
        open_ids.append(call_id)
        if rng.random() < 0.7:
            complete_calls()
        if rng.random() < 0.5:
            deleted_id = rng.choice(list(chains))
            assert delete_call(harness, deleted_id) == "deleted"
            del chains[deleted_id]
        if rng.random() < 0.3:
            harness.restart()
        if rng.random() < 0.2:
            complete_calls()
            harness.advance(rng.choice([100, harness.settings.idle_timeout_s + 1]), harness.host)
    complete_calls()
    harness.advance(PURGE_DURATION_S, harness.host)
    harness.restart()
    needed_ids = {call_id for chain in chains.values() for call_id in chain}
    for kind in ("input", "output"):
        texts = {call_id: f"{kind} {call_id}.".encode() for call_id in call_ids}
        assert {call_id for call_id in call_ids if harness.is_stored(texts[call_id])} == needed_ids
    assert sorted(list_results(harness, 0, 99)) == sorted(chains)
    for call_id, chain in chains.items():
        parts = harness.send(calls.GetPrompt, call_id)[0].parts
        expected = [(f"input {item}.".encode(), f"output {item}.") for item in chain]
        assert [(part.content, part.output.text) for part in parts] == expected


@pytest.mark.parametrize("has_follow_up", [False, True])
def test_retry_does_not_join_a_call_that_is_abandoned_after_its_deletion(harness, has_follow_up):
    harness.submit("c0", retry_key=b"body")
    harness.complete_all()
    if has_follow_up:
        harness.submit("c1", parent="c0")
    delete_call(harness, "c0")
    harness.send(calls.AbandonCall, call_id="c0", claimant="c0", retry_key=b"body")
    assert harness.submit("retry", retry_key=b"body", is_retry=True)[0].call.call_id == "retry"


def test_blocked_call_is_erased_once_it_is_final(harness):
    harness.submit("c0")
    harness.submit("c1", content=b"private text", depends_on=("c0",))
    delete_call(harness, "c1")
    harness.complete_all()
    harness.advance(PURGE_DURATION_S, harness.host)
    assert not harness.is_stored(b"private text")


@pytest.mark.parametrize("is_volatile", [False, True])
def test_erased_call_is_no_base_of_a_new_one(harness, is_volatile):
    harness.submit("c0", prompt_key=7)
    harness.complete_all()
    delete_call(harness, "c0")
    assert harness.submit("c1", base_key=7, is_volatile=is_volatile)[0].code == "base_unknown"


def test_page_of_results_that_crosses_an_erasure_does_not_report_a_deleted_program(harness):
    complete_chain(harness, 2)
    harness.shard.handle_request(GATEWAY_PEER, calls.GetResults(-1, 0, "t", "p", 0, 9), harness.now)
    delete_call(harness, "c1")
    assert harness.replies[-1][0].code == "scheduler_overloaded"
    assert list_results(harness, 0, 9) == ["c0"]
    harness.shard.handle_request(GATEWAY_PEER, calls.GetResults(-2, 0, "t", "p", 0, 9), harness.now)
    harness.send(calls.DeleteProgram)
    assert harness.replies[-2][0].code == "program_deleted"


def test_waiting_read_of_results_skips_a_deleted_call_that_ends_later(harness):
    harness.submit("c0")
    harness.submit("c1", parent="c0")
    delete_call(harness, "c1")
    replies = harness.send(calls.GetResults, 1, 9, True)
    harness.complete_all()
    assert replies == []
    harness.submit("c2")
    harness.complete_all()
    assert [call.call_id for call in replies[0].calls] == ["c2"]


@pytest.mark.parametrize("ending", ["unstored", "unstored copy", "failed", "cancelled"])
@pytest.mark.parametrize("is_open_at_deletion", [False, True])
@pytest.mark.parametrize("has_takeover", [False, True])
def test_follow_up_that_no_call_can_continue_keeps_no_deleted_text(
    build_harness, ending, is_open_at_deletion, has_takeover
):
    harness = build_harness(log_limits=LogLimits(retained_s=30))
    harness.submit("c0", content=b"private input")
    harness.complete_all(text="private output")
    fields = {"content": b"private input"} if ending == "unstored copy" else {"parent": "c0"}
    harness.submit("c1", retains_prompt="unstored" not in ending, **fields)
    if is_open_at_deletion:
        delete_call(harness, "c0")
    if has_takeover:
        harness.restart()
    if ending == "cancelled":
        harness.send(calls.CancelCall, "c1")
    harness.complete_all(outcome="failed" if ending == "failed" else "completed")
    result = harness.get_call("c1")
    if not is_open_at_deletion:
        delete_call(harness, "c0")
    harness.advance(PURGE_DURATION_S, harness.host)
    assert not any(map(harness.is_stored, (b"private input", b"private output")))
    harness.restart()
    assert harness.get_call("c1") == result
    assert harness.submit("c2", parent="c1")[0].code == "unknown_dependency"


def run_overlapping_calls(harness, call_ids, dispatch):
    """Admit each call before the previous one completes, and return the last `Dispatch`."""
    for call_id in call_ids:
        harness.submit(call_id, retains_prompt=False)
        previous, [dispatch] = dispatch, harness.host.take_commands(Dispatch)
        harness.host.report(build_finished(previous))
    return dispatch


@pytest.mark.parametrize("has_stored_follow_up", [False, True])
def test_overlapping_calls_do_not_repeat_an_erasure_for_ever(harness, has_stored_follow_up):
    complete_chain(harness, 1 + has_stored_follow_up)
    harness.submit("open")
    [dispatch] = harness.host.take_commands(Dispatch)
    delete_call(harness, "c0")
    run_overlapping_calls(harness, ["a", "b", "c", "d"], dispatch)
    for call_id in "abc":
        [reply] = harness.send(calls.GetPrompt, call_id)
        assert isinstance(reply, calls.Prompt)


def test_deleted_text_is_erased_after_a_chain_of_open_follow_ups_has_failed(build_harness):
    harness = build_harness(log_limits=LogLimits(retained_s=30))
    harness.submit("c0", content=b"private input")
    harness.complete_all()
    harness.submit("c1", parent="c0")
    delete_call(harness, "c0")
    harness.submit("c2", parent="c1")
    harness.complete_all(outcome="failed")
    harness.advance(PURGE_DURATION_S, harness.host)
    assert not harness.is_stored(b"private input")


def test_copy_of_deleted_text_is_erased_after_its_later_follow_up_has_ended(build_harness):
    harness = build_harness(log_limits=LogLimits(retained_s=30))
    harness.submit("c0", content=b"private input")
    harness.complete_all()
    harness.submit("copy", content=b"private input")
    delete_call(harness, "c0")
    harness.submit("c2", parent="copy")
    harness.send(calls.CancelCall, "copy")
    harness.advance(PURGE_DURATION_S, harness.host)
    assert not harness.is_stored(b"private input")
