"""A `DeleteCall` hides one call, and leaves the other calls of its program as they are."""

import pytest

from plas.protocol import calls
from plas.protocol.engines import Abort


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
def test_only_an_inferred_program_is_erased_with_its_last_call(harness, is_inferred):
    complete_chain(harness, 2, is_inferred=is_inferred, content=b"private text")
    delete_call(harness, "c0")
    assert harness.get_call("c1").status == "completed"
    delete_call(harness, "c1")
    [reply] = harness.send(calls.GetProgram)
    assert isinstance(reply, calls.Error) == is_inferred
    for _ in range(30):
        harness.advance(10, harness.host)
    assert harness.is_stored(b"private text") != is_inferred
