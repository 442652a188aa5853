"""A host sends results, snapshots and repeated output in bounded pieces."""

import asyncio
import random
from functools import partial

import msgspec
import pytest
from msgspec.structs import replace

from plas.engine.adapter.chunks import Choice, Chunk, Delta
from plas.engine.adapter.conversation import assemble_conversation
from plas.engine.host import group as group_module
from plas.engine.host import result_spool
from plas.engine.host.group import EngineGroup
from plas.engine.host.result_window import WINDOW_BYTES
from plas.engine.host.stream_repeats import MAX_REPEATED_BYTES
from plas.protocol.engines import Acknowledge, Finished, Progress, Snapshot, Stream
from plas.protocol.frames import CommandFrame
from plas.protocol.message_sizes import measure_finished
from plas.protocol.sampling import Sampling
from tests.engine import test_group
from tests.engine.server_harness import PROMPT_PARTS, Harness, build_dispatch
from tests.store.servers import wait_until


class Owner:
    def __init__(self):
        self.harness, self.frames = Harness(max_num_seqs=256), []
        self.group = EngineGroup(0, "host", 1, 1.0, self.frames.append)
        self.group.add_engine(self.harness.engine, 0.0)
        self._generation = self._sent_count = 0
        self.attach()

    def attach(self, echo=0.0):
        self._generation, self._sent_count = self._generation + 1, 0
        self.frames.clear()
        self.send_commands()
        self.send_commands(echo=echo)

    def send_commands(self, *commands, echo=0.0):
        frame = CommandFrame(0, 1, self._generation, self._sent_count, echo, list(commands))
        self._sent_count += 1
        self.group.handle_frame(frame, self.harness.now)

    def start_call(self, attempt_id, text_bytes, **fields):
        self.send_commands(build_dispatch(attempt_id, **fields))
        conversation = assemble_conversation(PROMPT_PARTS, b"")
        self.harness.engine.accept_conversation(attempt_id, conversation, 0.0)
        self.harness.send_delta(attempt_id, Delta("x" * text_bytes))

    def complete_call(self, attempt_id):
        self.harness.engine.accept_chunk(attempt_id, Chunk([Choice(Delta(), "stop")]), 0.0)
        self.harness.engine.complete_request(attempt_id, 0.0)

    def take_reports(self, report_type):
        self.group.collect_reports(self.harness.engine)
        self.group.flush(self.harness.now)
        reports = [report for frame in self.frames for report in frame.reports]
        self.frames.clear()
        if reports and isinstance(reports[0], Snapshot):
            reports += reports[0].attempts
        return [report for report in reports if isinstance(report, report_type)]

    def take_streamed_ids(self):
        return [report.attempt_id for report in self.take_reports(Progress) if report.deltas]


@pytest.mark.parametrize("seed", range(10))
def test_unacknowledged_results_stay_within_the_window_and_all_arrive(seed):
    owner, rng = Owner(), random.Random(seed)
    running, sent, acknowledged = list(range(40)), {}, []
    for attempt_id in running:
        owner.start_call(attempt_id, rng.choice([10, 300_000, 3_000_000]), is_streaming=False)
    for _ in range(2000):
        if (draw := rng.random()) < 0.5 and running:
            owner.complete_call(running.pop())
        elif draw < 0.55:
            owner.attach()
            listed_ids = {item.attempt_id for item in owner.frames[0].reports[0].attempts}
            assert listed_ids == set(range(40)) - set(acknowledged)
            sent.clear()
        elif draw < 0.7 and sent:
            acknowledged.append(sent.pop(rng.choice(list(sent))).attempt_id)
            owner.send_commands(Acknowledge(0, acknowledged[-1]))
        sent |= {result.attempt_id: result for result in owner.take_reports(Finished)}
        sizes = [measure_finished(result) for result in sent.values() if len(result.text) > 10]
        assert len(sizes) == 1 or sum(sizes) <= WINDOW_BYTES
    assert sorted(acknowledged) == list(range(40))
    assert not owner.group.result_window.held_bytes


@pytest.mark.parametrize("has_lease", [True, False])
def test_small_result_passes_large_ones(has_lease):
    owner = Owner()
    for attempt_id, text_bytes in enumerate([WINDOW_BYTES, WINDOW_BYTES, 10]):
        owner.start_call(attempt_id, text_bytes, is_streaming=False)
    if not has_lease:
        owner.group.advance(100.0)
    for attempt_id in range(3):
        owner.complete_call(attempt_id)
    sent_ids = [result.attempt_id for result in owner.take_reports(Finished)]
    assert sent_ids == ([0, 2] if has_lease else [2])


def test_streams_repeat_their_output_after_the_snapshot_in_several_intervals():
    owner, token_sampling = Owner(), replace(Sampling(1000), returns_token_data=True)
    for attempt_id in range(3):
        owner.start_call(attempt_id, MAX_REPEATED_BYTES, sampling=token_sampling)
    owner.start_call(3, 10)
    owner.attach()
    assert max(len(msgspec.msgpack.encode(frame)) for frame in owner.frames) < 10_000
    owner.harness.send_delta(2, Delta("y"))
    owner.group.report_streams(0.0)
    assert owner.take_streamed_ids() == []
    owner.send_commands(*(Stream(0, attempt_id) for attempt_id in range(4)))
    assert owner.take_streamed_ids() == [3, 0]
    owner.group.report_streams(0.1)
    assert owner.take_streamed_ids() == [1]
    owner.group.report_streams(0.2)
    [[delta]] = (report.deltas for report in owner.take_reports(Progress))
    assert (delta.offset, len(delta.text)) == (0, MAX_REPEATED_BYTES + 1)


def test_checkpoints_that_exceed_the_snapshot_follow_it(monkeypatch):
    monkeypatch.setattr(group_module, "MAX_CHECKPOINT_BYTES_PER_FRAME", 1)
    owner = test_group.Owner()
    owner.send_commands(0.0, *(test_group.build_dispatch(index, index) for index in range(3)))
    owner._frames.clear()
    owner.group.handle_frame(CommandFrame(0, 1, 2, 0, None, []), 1.0)
    first, *others = (frame.reports for frame in owner._frames)
    assert [bool(item.text) for item in first[0].attempts] == [True, False, False]
    assert [(item.attempt_id, item.text_offset) for item, *_ in others] == [(1, 0), (2, 0)]
    assert all(item.text for item, *_ in others)


def test_repeats_wait_for_a_congested_connection():
    owner = Owner()
    for attempt_id in range(2):
        owner.start_call(attempt_id, MAX_REPEATED_BYTES)
    owner.attach()
    owner.send_commands(Stream(0, 0), Stream(0, 1))
    owner.group.report_streams(0.1, is_congested=True)
    assert owner.take_streamed_ids() == [0]


@pytest.mark.parametrize("failing_function", [None, "_write_result", "_read_result"])
def test_held_results_leave_the_memory_and_return_whole(monkeypatch, failing_function):
    monkeypatch.setattr(result_spool, "MAX_RESIDENT_BYTES", WINDOW_BYTES)
    owner, results, failures = Owner(), {}, []

    def fail_on_disk(value):
        failures.append(value)
        if failing_function == "_read_result":
            value.close()
        raise OSError("the disk has failed")

    def count_resident_results():
        return sum(bool(result.text) for result in owner.group.results.values())

    def acknowledge_results():
        for result in owner.take_reports(Finished):
            results[result.attempt_id] = result.outcome, len(result.text)
            owner.send_commands(Acknowledge(0, result.attempt_id))
        spool.check_groups()
        return not owner.group.dispatches

    async def run_outage():
        task = asyncio.create_task(spool.run())
        spool.check_groups()
        await wait_until(
            lambda: failures or count_resident_results() <= result_spool.RESTORED_COUNT + 2
        )
        owner.attach()
        assert len(owner.frames[0].reports[0].attempts) == 20
        await wait_until(acknowledge_results)
        assert task.cancel()

    if failing_function:
        monkeypatch.setattr(result_spool, failing_function, fail_on_disk)
    for attempt_id in range(20):
        owner.start_call(attempt_id, WINDOW_BYTES + attempt_id, is_streaming=False)
        owner.complete_call(attempt_id)
    assert len(owner.take_reports(Finished)) == 1
    spool = result_spool.ResultSpool(lambda: [owner.group], lambda: None)
    asyncio.run(run_outage())
    lost_ids = [key for key in range(20) if results[key] != ("completed", WINDOW_BYTES + key)]
    assert len(lost_ids) == (len(failures) if failing_function == "_read_result" else 0)
    assert all(results[key] == ("lost", 0) for key in lost_ids)


def test_many_reports_take_consecutive_frames(monkeypatch):
    monkeypatch.setattr(group_module, "MAX_REPORTS_PER_FRAME", 2)
    owner = Owner()
    for attempt_id in range(1, 6):
        owner.start_call(attempt_id, 1)
        owner.complete_call(attempt_id)
    owner.group.collect_reports(owner.harness.engine)
    owner.group.flush(owner.harness.now)
    assert max(len(frame.reports) for frame in owner.frames) == 2
    assert [frame.number for frame in owner.frames] == list(range(len(owner.frames)))
    assert len(owner.take_reports(Finished)) == 5


@pytest.mark.parametrize("has_lease", [True, False])
def test_results_of_many_groups_share_the_memory_limit(monkeypatch, has_lease):
    monkeypatch.setattr(result_spool, "MAX_RESIDENT_BYTES", 2 * WINDOW_BYTES)
    monkeypatch.setattr(result_spool, "MAX_RESTORED_BYTES", 1)
    owners = [Owner() for _ in range(6)]
    groups = [owner.group for owner in owners]
    spool = result_spool.ResultSpool(lambda: groups, lambda: None)

    def is_within_limit():
        held_bytes = sum(group.result_window.held_bytes for group in groups)
        return held_bytes <= result_spool.MAX_RESIDENT_BYTES

    def acknowledge_results(owner):
        for result in owner.take_reports(Finished):
            assert len(result.text) == WINDOW_BYTES
            owner.send_commands(Acknowledge(0, result.attempt_id))
        spool.check_groups()
        return not owner.group.dispatches

    async def run_outage():
        task = asyncio.create_task(spool.run())
        spool.check_groups()
        await wait_until(is_within_limit)
        for owner in reversed(owners):  # Each ends while the other shards accept nothing.
            owner.attach()
            await wait_until(partial(acknowledge_results, owner))
        assert task.cancel()

    for owner in owners:
        for attempt_id in range(5):
            owner.start_call(attempt_id, WINDOW_BYTES, is_streaming=False)
            owner.complete_call(attempt_id)
        owner.group.is_suspended = not has_lease
        owner.take_reports(Finished)
    asyncio.run(run_outage())
