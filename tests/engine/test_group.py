"""Which attempts an engine group reports progress for."""

import random

from msgspec.structs import replace

from plas.engine.host.group import EngineGroup
from plas.engine.host.guarded_engine import GuardedEngine
from plas.engine.simulated.engine import SimulatedEngine
from plas.protocol.engines import Dispatch, Drained, EngineSpec, Progress, Stream
from plas.protocol.frames import CommandFrame
from plas.protocol.sampling import Sampling
from plas.protocol.segments import pack_segment
from plas.protocol.settings import HOST_LEASE_S, PolicySettings
from tests.engine.server_harness import Harness
from tests.injected_errors import InjectedError, raise_injected_error


class Owner:
    def __init__(self):
        self._frames = []
        self._sent_count = 0
        self.group = EngineGroup(0, "host", 1, 1.0, self._frames.append)
        for index in range(3):
            spec = EngineSpec(index, f"engine-{index}", 100_000)
            self.group.add_engine(SimulatedEngine(spec, PolicySettings(), random.Random(1)), 0.0)
        self.send_commands(0.0)

    def send_commands(self, now, *commands):
        self.group.handle_frame(CommandFrame(0, 1, 1, self._sent_count, now, list(commands)), now)
        self._sent_count += 1

    def take_progress_ids(self, now):
        self.group.flush(now)
        reports = [report for frame in self._frames for report in frame.reports]
        self._frames.clear()
        return [report.attempt_id for report in reports if isinstance(report, Progress)]


def build_dispatch(engine, attempt_id, is_streaming=False):
    prompt, sampling = pack_segment(attempt_id, 10), Sampling(10_000, 10_000)
    return Dispatch(
        engine, attempt_id, "t", "p", "c", 1, prompt, 10, sampling, 0, 10**9, 0.0, is_streaming
    )


def test_streams_are_reported_from_their_dispatch_or_from_a_stream_command():
    owner = Owner()
    owner.send_commands(0.0, *(build_dispatch(index, index, index == 0) for index in range(3)))
    owner.group.report_streams(0.1)
    assert owner.take_progress_ids(0.1) == [0]
    owner.send_commands(0.1, Stream(2, 2))
    owner.group.report_streams(0.2)
    assert owner.take_progress_ids(0.2) == [0, 2]
    owner.group.fail_engine(0, "stopped")
    owner.group.report_streams(0.3)
    assert owner.take_progress_ids(0.3) == [2]


def test_event_of_a_drained_server_sets_no_timer_in_its_former_group():
    owner, harness = Owner(), Harness()
    owner.send_commands(0.0)
    owner.group.add_engine(harness.engine, 0.0)
    harness.dispatch_call(0)
    harness.complete_request(0)
    owner.group.drain_engine(0)
    owner.send_commands(0.0, Drained(0))
    harness.engine.accept_kv_events([], 0.0)
    owner.group.collect_reports(harness.engine)
    assert harness.engine.next_event_at < 2.0 < owner.group.next_event_at
    owner.group.advance(2.0)
    assert 0 not in owner.group.engines


def test_other_attempts_are_reported_once_per_progress_interval():
    owner = Owner()
    dispatches = {0: [build_dispatch(0, 1)], 2: [build_dispatch(0, 2)]}
    reported_ids = {}
    for now in range(11):
        owner.send_commands(now, *dispatches.get(now, ()))
        owner.group.tick(now)
        if attempt_ids := owner.take_progress_ids(now):
            reported_ids[now] = attempt_ids
    assert reported_ids == {5: [1], 7: [2], 10: [1]}


def test_delayed_dispatch_does_not_run_on_a_server_that_has_another_model():
    owner, harness = Owner(), Harness()
    owner.group.fail_engine(0, "stopped")
    owner.group.add_engine(harness.engine, 0.0)
    dispatch = replace(build_dispatch(0, 1), model="former")
    owner.send_commands(0.0, dispatch, replace(dispatch, attempt_id=2, model=harness.info.model))
    assert [work.attempt_id for work in harness.engine.get_work(0.0)] == [2]
    assert {key: item.outcome for key, item in owner.group.results.items()} == {1: "aborted"}


def test_snapshot_reports_the_attempts_of_a_failed_engine_as_lost():
    owner, errors = Owner(), []
    engine = owner.group.engines[0]
    owner.group.replace_engine(GuardedEngine(engine, errors.append))
    owner.send_commands(0.0, build_dispatch(0, 7), build_dispatch(1, 8))
    engine.snapshot_attempts = raise_injected_error
    owner.group.handle_frame(CommandFrame(0, 1, 2, 0, None, []), 0.1)
    attempts = owner._frames[-1].reports[0].attempts
    outcomes = {item.attempt_id: getattr(item, "outcome", "running") for item in attempts}
    assert outcomes == {7: "lost", 8: "running"} and list(map(type, errors)) == [InjectedError]


def test_frame_that_takes_longer_than_the_lease_is_accepted():
    owner = Owner()
    owner.group.tick(2 * HOST_LEASE_S, is_frame_arriving=True)
    assert owner.group.is_suspended
    owner.send_commands(2 * HOST_LEASE_S, build_dispatch(0, 1))
    assert list(owner.group.dispatches) == [1]
