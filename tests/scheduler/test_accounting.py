from plas.protocol import calls
from plas.protocol.engines import Abort, Dispatch, Grant, Progress, SetService
from plas.protocol.settings import DISCONNECTED_HOST_TIMEOUT_S, HOST_TIMEOUT_S
from tests.scheduler.shard_harness import build_finished


def start_call(harness, call_id="c0"):
    harness.submit(call_id)
    [dispatch] = harness.host.take_commands(Dispatch)
    return dispatch


def test_total_holds_the_ceiling_until_the_attempt_settles(harness):
    dispatch = start_call(harness)
    assert harness.get_service_us() == dispatch.ceiling_us
    harness.host.report(Progress(0, dispatch.attempt_id, 200_000, 100, 1, 0, "abcd", True))
    [grant] = harness.host.take_commands(Grant)
    assert harness.get_service_us() == grant.ceiling_us == 200_000 + harness.settings.grant_us
    harness.host.report(build_finished(dispatch, service_us=300_000))
    assert harness.get_service_us() == 300_000


def test_only_the_final_report_lowers_the_ceiling_of_a_cancelled_call(harness):
    dispatch = start_call(harness)
    assert harness.send(calls.CancelCall, "c0")[0].call.status == "cancelled"
    assert harness.get_service_us() == dispatch.ceiling_us
    harness.host.report(build_finished(dispatch, service_us=77))
    assert harness.get_service_us() == 77
    assert harness.get_call("c0").status == "cancelled"


def test_lost_attempt_is_charged_once_and_continues_from_its_checkpoint(harness):
    lost = start_call(harness)
    harness.host.report(Progress(0, lost.attempt_id, 500, 100, 1, 0, "abcd"))
    other_host = harness.add_host()
    harness.advance(HOST_TIMEOUT_S + 1, other_host)
    retry = other_host.complete_next(service_us=900, text="abcdefgh")
    assert (retry.attempt, retry.resumed_text, retry.attained_service_us) == (2, "abcd", 500)
    assert retry.waited_s >= HOST_TIMEOUT_S
    harness.host.attach(build_finished(lost, text="late"))
    assert harness.get_service_us() == lost.ceiling_us + 900
    assert harness.get_call("c0").text == "abcdefgh"


def test_closed_connection_shortens_the_timeout(harness):
    start_call(harness)
    other_host = harness.add_host()
    harness.shard.handle_disconnect(harness.host.peer)
    harness.shard.hosts.confirm_close(harness.host.peer)
    harness.advance(DISCONNECTED_HOST_TIMEOUT_S + 0.25, other_host)
    assert len(other_host.take_commands(Dispatch)) == 1


def test_stall_of_the_owner_loses_no_host(harness):
    start_call(harness)
    other_host = harness.add_host()
    harness.now += 60
    harness.advance(0.25, other_host)
    harness.advance(60)
    assert harness.shard.counters.attempts_lost == 0


def test_new_owner_adopts_running_attempts_and_unacknowledged_results(harness):
    running, finished = start_call(harness, "running"), start_call(harness, "finished")
    harness.fail_over()
    progress = Progress(0, running.attempt_id, 10, 100, 1, 0, "abcd")
    harness.host.attach(progress, build_finished(finished))
    assert not harness.host.take_commands((Dispatch, Abort))
    assert harness.get_call("running").output_tokens == 1
    assert harness.get_call("finished").status == "completed"


def test_dispatch_that_never_arrived_is_repeated_free_of_charge(harness):
    start_call(harness)
    harness.fail_over()
    harness.host.attach()
    assert harness.host.complete_next(service_us=42).attempt == 1
    assert harness.get_service_us() == 42


def test_former_owner_answers_nothing(harness):
    start_call(harness)
    harness.acquire_shard(harness.shard.epoch)
    assert harness.send(calls.GetProgram) == []
    assert harness.send(calls.GetCall, "unknown") == []


def test_long_program_keeps_its_total_through_failovers_and_idling(build_harness):
    harness = build_harness(idle_timeout_s=2.0)
    for index in range(250):
        harness.submit(f"c{index}", parent=f"c{index - 1}" if index else None)
        dispatch = harness.host.complete_next()
        assert dispatch.attained_service_us == index * 1000
        assert dispatch.prompt_tokens == 100 + index * 101
        if index % 50 == 10:
            harness.fail_over()
            harness.host.attach()
            harness.advance(1, harness.host)
        elif index % 50 == 30:
            harness.advance(3, harness.host)
            assert not harness.shard.programs.by_key
    assert harness.get_service_us() == 250_000


def test_siblings_learn_of_the_growing_total(harness):
    first, second = start_call(harness, "a"), start_call(harness, "b")
    harness.host.report(build_finished(first, service_us=5000))
    assert harness.host.take_commands(SetService) == [SetService(0, second.attempt_id, 5000)]


def test_returned_call_resumes_after_the_text_that_a_former_owner_has_streamed(harness):
    dispatch = start_call(harness)
    harness.fail_over()
    harness.host.attach(build_finished(dispatch, "aborted", text="abcdefgh"))
    [retry] = harness.host.take_commands(Dispatch)
    assert (retry.resumed_text, retry.resumed_tokens) == ("abcdefgh", 2)
