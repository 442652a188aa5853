"""However long the store is away, each commit has a bounded size."""

import msgspec
import pytest

from plas.protocol import calls
from plas.protocol.engines import Dispatch
from plas.protocol.message_sizes import measure_output
from plas.protocol.moves import ProgramPage
from plas.protocol.sampling import Sampling
from plas.protocol.segments import pack_segment
from plas.scheduler.state import commits
from plas.scheduler.state.commits import MAX_TRANSACTION_BYTES
from tests.scheduler.shard_harness import GATEWAY_PEER, build_finished

VALUE_BYTES = MAX_TRANSACTION_BYTES // 4
MAX_BATCH_BYTES = MAX_TRANSACTION_BYTES + 2 * VALUE_BYTES


@pytest.mark.parametrize("committed_count", [0, 2, 100])
def test_results_of_a_store_outage_are_committed_in_pieces(harness, committed_count):
    replies = [harness.submit(f"c{index}", wait=calls.Wait.FINAL) for index in range(20)]
    dispatches = harness.host.take_commands(Dispatch)
    assert len(dispatches) == 20
    results = [build_finished(dispatch, text="x" * VALUE_BYTES) for dispatch in dispatches]
    for result in results:  # No commit can start between these frames.
        harness.shard.handle_frame(harness.host.build_frame(result), harness.now)
    for _ in range(committed_count):
        if (batch := harness.take_batch()) is not None:
            assert batch.measure_bytes() <= MAX_BATCH_BYTES
            harness.shard.complete_batch(harness.database.commit([batch])[0].reads, harness.now)
    harness.take_batch(0)
    stored_count = min(4 * committed_count, 20)
    assert sum(map(bool, replies)) == stored_count
    harness.fail_over()
    harness.host.attach(*results[stored_count:])
    assert {harness.get_call(f"c{index}").status for index in range(20)} == {"completed"}
    assert harness.get_service_us() == 20 * results[0].service_us


@pytest.mark.parametrize("path", ["live", "read", "lookup"])
def test_waiting_prompts_are_committed_in_pieces(harness, path):
    for index in range(20 if path == "live" else 0):
        harness.program_id = f"p{index}"
        harness.submit("first")
    batches = harness.record_batches()
    for index in range(20):
        fields = "c", 1, pack_segment(index, 100), bytes(VALUE_BYTES), Sampling(64)
        request = calls.Submit(1000 + index, 0, "t", f"p{index}", *fields)
        harness.shard.handle_request(GATEWAY_PEER, request, harness.now)
    if path == "lookup":
        harness.shard.complete_lookup(harness.shard.take_lookup(), True, harness.now)
    harness.commit()
    assert sum(len(batch.prompts) for batch in batches) == 20 * VALUE_BYTES
    assert max(batch.measure_bytes() for batch in batches) <= MAX_BATCH_BYTES
    assert all(harness.replies[1000 + index] for index in range(20))


def test_page_of_a_moving_program_states_its_size_to_its_connection():
    value = bytes(VALUE_BYTES)
    page = ProgramPage(0, 0, "stored", 2, {1: value, 2: None}, [value, None], value)
    assert measure_output(page) == pytest.approx(len(msgspec.msgpack.encode(page)), rel=0.01)


def submit_large_parameters(harness):
    for index in range(20):
        fields = "c", 1, pack_segment(index, 100), b"c", Sampling(64, options=bytes(VALUE_BYTES))
        request = calls.Submit(1000 + index, 0, "t", f"p{index}", *fields)
        harness.shard.handle_request(GATEWAY_PEER, request, harness.now)
    harness.commit()


def test_waiting_parameters_are_committed_in_pieces(harness):
    batches = harness.record_batches()
    submit_large_parameters(harness)
    assert sum(batch.measure_bytes() for batch in batches) >= 20 * VALUE_BYTES
    assert max(batch.measure_bytes() for batch in batches) <= 2 * MAX_BATCH_BYTES


@pytest.mark.parametrize("offset_s", [-1000, 1000])
def test_takeover_with_another_clock_does_not_log_all_parameters_at_once(harness, offset_s):
    submit_large_parameters(harness)
    batches = harness.record_batches()
    for _ in range(2):
        harness.now += offset_s
        harness.fail_over()
        harness.commit()
    harness.fail_over()
    assert max(batch.measure_bytes() for batch in batches) <= 2 * MAX_BATCH_BYTES
    programs = harness.shard.programs.live.values()
    assert len(programs) == 20
    for call in (program.open_calls["c"] for program in programs):
        assert call.record.sampling.options == bytes(VALUE_BYTES)
        assert call.wait_started_at == pytest.approx(harness.now)


def test_summaries_of_many_messages_are_committed_in_pieces(harness, monkeypatch):
    monkeypatch.setattr(commits, "MAX_TRANSACTION_BYTES", 1 << 16)
    segments = b"".join(pack_segment(index, 1) for index in range(2000))
    for harness.program_id in map(str, range(20)):
        harness.send(calls.Submit, "c", 1, segments, b"c", Sampling(64))
    dispatches, batches = harness.host.take_commands(Dispatch), harness.record_batches()
    for dispatch in dispatches:
        harness.shard.handle_frame(harness.host.build_frame(build_finished(dispatch)), harness.now)
    harness.commit()
    assert sum(len(batch.results) for batch in batches) == 20
    assert max(len(batch.results) for batch in batches) == 3
