"""Programs of stock clients: their ends, their aliases, their memory and their prompt text."""

import pytest

from plas.protocol import calls
from plas.protocol.calls import Wait
from plas.protocol.engines import Dispatch
from plas.protocol.routing import build_program_key
from plas.protocol.segments import build_segment, pack_segment
from plas.protocol.settings import Limits
from plas.scheduler.core.aliases import MAX_CONTINUATION_COUNT, RESTORED_REPLY_COUNT
from tests.scheduler.shard_harness import build_finished
from tests.scheduler.test_log import SMALL_LIMITS

REPLY_ALIAS = pack_segment(1, 100) + build_segment("assistant", b"done")
STOCK_FIELDS = {
    "is_inferred": True,
    "retains_prompt": False,
    "retry_key": b"body",
    "wait": Wait.ADMISSION_AND_FINAL,
}


def submit(harness, program_id, call_id, **fields):
    harness.program_id = program_id
    reply = harness.submit(call_id, **STOCK_FIELDS | fields)[0]
    if isinstance(reply, calls.Error) and reply.code == "other_program":  # As a gateway does.
        return submit(harness, reply.program_id, call_id, **fields)
    return reply


def test_reply_without_tool_calls_ends_the_program(harness):
    submit(harness, "p", "c0", ends_program=True)
    harness.host.complete_next(tool_calls=b"[{}]")
    submit(harness, "p", "c1", ends_program=True)
    harness.host.complete_next()
    assert not harness.shard.programs.live
    harness.advance(
        0.5, harness.host
    )  # Until then, a gateway can report the result as undelivered.
    assert not harness.shard.programs.by_key
    assert harness.send(calls.GetResults, 2, 10, wait=True)[0].calls == []
    assert submit(harness, "p", "c2").code == "program_finished"
    assert submit(harness, "p", "c1").call.status == "completed"
    assert submit(harness, "p", "c2", is_inferred=False).call_id == "c2"


@pytest.mark.parametrize("has_takeover", [False, True])
def test_each_reply_is_continued_a_few_times_in_its_program(harness, has_takeover):
    submit(harness, "p", "c0")
    harness.host.complete_next()
    if has_takeover:
        harness.restart()
    assert submit(harness, "q", "c1", alias=REPLY_ALIAS, base_key=5).code == "base_unknown"
    for index in range(MAX_CONTINUATION_COUNT):
        assert submit(harness, "q", f"branch{index}", alias=REPLY_ALIAS).program_id == "p"
    assert submit(harness, "r", "c2", alias=REPLY_ALIAS).program_id == "r"


def test_session_continues_in_a_successor_that_inherits_the_engine(harness):
    session = {"alias": b"session", "is_session_alias": True}
    submit(harness, "session", "c0", **session)
    harness.host.complete_next()
    harness.restart()
    assert submit(harness, "q", "c1", ends_program=True, **session).program_id == "session"
    harness.host.complete_next()
    added_programs, add_program = [], harness.shard.pools.first.policy.add_program
    harness.shard.pools.first.policy.add_program = lambda program, member, now: (
        added_programs.append((program.program_id, member.last_engine))
        or add_program(program, member, now)
    )
    submit(harness, "session~plas-1", "c2", **session)
    assert submit(harness, "session~plas-2", "c3", **session).program_id == "session~plas-1"
    assert added_programs == [("session~plas-1", harness.host.spec.name)]


def test_redirected_call_id_is_found_after_the_alias_is_gone(harness):
    submit(harness, "root~plas-1", "c0")
    harness.host.complete_next()
    fields = {"alias": REPLY_ALIAS, "retry_key": b"", "ends_program": True}
    assert submit(harness, "root~plas-2", "key", **fields).program_id == "root~plas-1"
    harness.host.complete_next(text="the answer")
    harness.restart()
    reply = submit(harness, "root~plas-2", "key", **fields)
    assert (reply.program_id, reply.call.text) == ("root~plas-1", "the answer")


@pytest.mark.parametrize("ends_program", [False, True])
def test_text_that_nothing_can_need_leaves_the_store(build_harness, ends_program):
    harness = build_harness(log_limits=SMALL_LIMITS)
    batches = harness.record_batches()
    submit(harness, "p", "c0", content=b"private", prompt_key=7, ends_program=ends_program)
    harness.host.complete_next()
    harness.advance(8, harness.host)
    assert not harness.is_stored(b"private")
    assert not any(batch.archived_prompts for batch in batches)
    for _ in range(2):
        assert harness.submit("c1", base_key=7)[0].code == "base_unknown"
        assert harness.submit("c1", parent="c0")[0].code == "unknown_dependency"
        assert harness.get_call("c0").text == "done"
        harness.restart()


def test_open_call_keeps_the_text_of_its_base_until_the_program_ends(build_harness):
    harness = build_harness(log_limits=SMALL_LIMITS)
    submit(harness, "p", "c0", content=b"private", prompt_key=7)
    harness.host.complete_next()
    submit(harness, "p", "c1", base_key=7, ends_program=True)
    harness.advance(8, harness.host)
    assert harness.is_stored(b"private")
    [prompt] = harness.send(calls.GetPrompt, "c1")
    assert [part.content for part in prompt.parts] == [b"private", b"c1"]
    harness.host.complete_next()
    assert not harness.is_stored(b"private")


def test_retained_prompt_of_an_ended_program_stays_readable(build_harness):
    harness = build_harness(log_limits=SMALL_LIMITS)
    submit(harness, "p", "c0", retains_prompt=True, ends_program=True)
    harness.host.complete_next()
    harness.advance(8, harness.host)
    assert harness.is_stored(b"c0")
    [prompt] = harness.send(calls.GetPrompt, "c0")
    assert [(part.content, part.output.text) for part in prompt.parts] == [(b"c0", "done")]


def test_idle_programs_leave_memory_least_recently_used_first(build_harness):
    harness = build_harness(Limits(live_programs_per_engine=3))
    harness.add_host()
    for index, harness.program_id in enumerate("abcda"):
        harness.submit(f"c{index}")
        harness.complete_all()
    harness.advance(305, harness.host)  # The lasting loss of the second host halves the capacity.
    assert harness.shard.programs.live.keys() == {build_program_key("t", name) for name in "cda"}
    harness.program_id = "b"
    assert harness.get_service_us() == 1000


def test_programs_with_open_calls_do_not_evict_every_program_between_calls(build_harness):
    harness = build_harness(Limits(live_programs_per_engine=8))
    submit(harness, "p", "c0")
    harness.host.complete_next()
    for index in range(10):
        submit(harness, f"active-{index}", f"a{index}")
    harness.advance(8, harness.host)
    assert submit(harness, "new", "c1", alias=REPLY_ALIAS).program_id == "p"


def test_parent_in_a_deleted_program_is_not_found_in_the_requests_session(harness):
    for session_id in "ba":
        submit(harness, session_id, "turn-1", alias=session_id.encode(), is_session_alias=True)
        harness.host.complete_next()
    harness.send(calls.DeleteProgram)
    reply = submit(harness, "a", "turn-2", parent="turn-1", alias=b"b", is_session_alias=True)
    assert getattr(reply, "code", None) == "program_finished"


@pytest.mark.parametrize("has_takeover", [False, True])
def test_late_call_of_an_ended_turn_leaves_the_session_to_the_next_turn(harness, has_takeover):
    session = {"alias": b"session", "is_session_alias": True}
    submit(harness, "s~plas-1", "subagent", **session)
    [subagent_dispatch] = harness.host.take_commands(Dispatch)
    submit(harness, "s~plas-1", "last", ends_program=True, **session)
    harness.host.complete_next()
    assert submit(harness, "s~plas-2", "next", **session).program_id == "s~plas-2"
    harness.host.complete_next()
    if has_takeover:
        harness.fail_over()
        harness.host.attach(build_finished(subagent_dispatch))
    else:
        harness.host.report(build_finished(subagent_dispatch))
    assert submit(harness, "s~plas-3", "other", **session).program_id == "s~plas-2"


def test_call_joins_no_program_whose_root_its_resubmission_could_not_name(harness):
    """A follow-up by response ID has taken its parent's program into the session `second`."""
    session = {"alias": b"second", "is_session_alias": True}
    submit(harness, "first", "follow-up", **session)
    harness.host.complete_next()
    assert submit(harness, "second~plas-1", "next", **session).program_id == "second~plas-1"


def continue_reply(harness, call_id):
    """Return the program of a call with `REPLY_ALIAS`, after the resends of a gateway."""
    new_id, fields = f"root~plas-{call_id}", {"alias": REPLY_ALIAS, "is_first_send": True}
    reply = submit(harness, new_id, call_id, **fields)
    for code in ("idle_program", "program_finished"):
        if getattr(reply, "code", "") == code:
            program_id = reply.program_id or new_id
            reply = submit(harness, program_id, call_id, ignores_idle_program=True, **fields)
    harness.host.complete_next(text=f"after {call_id}")
    return reply.program_id


def test_idle_program_is_continued_after_a_takeover_but_not_for_ever(build_harness):
    harness = build_harness(log_limits=SMALL_LIMITS, idle_timeout_s=5)
    submit(harness, "root~plas-first", "first")
    harness.host.complete_next()
    program_ids = []
    for index in range(RESTORED_REPLY_COUNT + 1):
        harness.advance(6, harness.host)
        assert not harness.shard.programs.live
        harness.restart()
        program_ids.append(continue_reply(harness, f"c{index}"))
    assert program_ids == ["root~plas-first"] * RESTORED_REPLY_COUNT + [f"root~plas-c{index}"]


def test_branch_continues_an_old_reply_of_an_idle_program_that_the_owner_remembers(build_harness):
    harness = build_harness(idle_timeout_s=5)
    submit(harness, "root~plas-first", "first")
    harness.host.complete_next()
    for index in range(RESTORED_REPLY_COUNT):
        submit(harness, "root~plas-first", f"c{index}")
        harness.host.complete_next(text=f"reply {index}")
    harness.advance(6, harness.host)
    assert continue_reply(harness, "branch") == "root~plas-first"
