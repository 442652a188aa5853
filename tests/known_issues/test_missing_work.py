"""Open bugs in which a result or a priority omits work that a server has done."""

from plas.protocol.engines import Dispatch
from tests.known_issues.marks import check_promise, mark_open_bug, parametrize_trigger
from tests.scheduler.test_inferred_programs import submit


@mark_open_bug("only an upper bound of that work is known, which counts only in the usage")
def test_work_of_an_aborted_unstreamed_request_lowers_its_priority(build_harness):
    harness = build_harness(spec_fields={"is_server": True})
    harness.submit("c0")
    harness.host.complete_next(outcome="aborted", service_us=0, unconfirmed_service_us=500_000)
    harness.advance(2, harness.host)
    [dispatch] = harness.host.take_commands(Dispatch)
    with check_promise():
        assert dispatch.attained_service_us > 0


@parametrize_trigger("has_takeover", "a session's alias is only in memory")
def test_subagent_joins_the_idle_later_turn_of_its_session(build_harness, has_takeover):
    harness, session = build_harness(idle_timeout_s=10), {"alias": b"s", "is_session_alias": True}
    submit(harness, "s", "first", ends_program=True, **session)
    harness.host.complete_next()
    submit(harness, "s~plas-1", "second", **session)
    harness.host.complete_next()
    harness.advance(20, harness.host)
    if has_takeover:
        harness.restart()
    program_id = submit(harness, "s~plas-2", "subagent", **session).program_id
    with check_promise():
        assert program_id == "s~plas-1"
