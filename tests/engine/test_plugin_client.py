"""The adapter's core in front of a server that has the scheduler plugin."""

from plas.engine.adapter.cache_model import build_session_id
from plas.engine.adapter.chunks import Choice, Chunk, Delta, Usage
from plas.engine.vllm.protocol import Release, TransferParameters, WorkReport, decode_options
from plas.protocol.engines import ReleaseContext, SetService
from plas.protocol.priority import WAIT_TIMEOUT_CAUSE, Priority
from plas.protocol.segments import pack_segment
from tests.engine.server_harness import PROMPT_TOKENS, Harness


def get_options(harness, attempt_id):
    return decode_options(harness.open_requests[attempt_id]["vllm_xargs"])


def end_request(harness, finish_reason, report):
    choices, parameters = [Choice(Delta(), finish_reason)], TransferParameters(report)
    chunk = Chunk(choices, Usage(PROMPT_TOKENS, 0), kv_transfer_params=parameters)
    harness.engine.accept_chunk(1, chunk, harness.now)
    harness.engine.complete_request(1, harness.now)
    return harness.get_result(1)


def test_requests_are_sent_beyond_the_slots_and_carry_earlier_commands_once():
    harness = Harness(max_num_seqs=1, has_plugin=True)
    prefix = pack_segment(1, 500)
    harness.dispatch_call(1, prompt=prefix + pack_segment(2, 100))
    harness.engine.handle_command(SetService(0, 1, 77), harness.now)
    harness.engine.handle_command(ReleaseContext(0, "t", "p1", prefix + pack_segment(3, 9)), 0.0)
    harness.dispatch_call(2, priority=Priority(2.5, 1.0))
    harness.dispatch_call(3)
    options = get_options(harness, 2)
    assert options.priority == Priority(2.5, 1.0)
    assert options.service_updates == [(1, 77)]
    assert options.releases == [Release(build_session_id("t", "p1"), 1, 500)]
    assert get_options(harness, 3).service_updates == get_options(harness, 3).releases == []


def test_reported_work_replaces_the_estimate():
    harness = Harness(has_plugin=True)
    harness.dispatch_call(1)
    result = end_request(harness, "stop", WorkReport(1234, 20, 1))
    assert (result.outcome, result.service_us, result.prefill_tokens) == ("completed", 1234, 20)


def test_call_that_times_out_in_the_server_returns_at_no_charge():
    harness = Harness(has_plugin=True)
    harness.dispatch_call(1)
    result = end_request(harness, "abort", WorkReport(0, 0, 1, WAIT_TIMEOUT_CAUSE))
    assert (result.outcome, result.finish_reason) == ("aborted", WAIT_TIMEOUT_CAUSE)
    assert result.service_us == result.unconfirmed_service_us == 0
