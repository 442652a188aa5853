"""What each of two shards sees of one real server."""

from collections import defaultdict

import pytest
from msgspec import msgpack

from plas.engine.host.group import EngineGroup
from plas.engine.host.hosted_engine import HostedEngine
from plas.protocol.engines import (
    Abort,
    EngineFailed,
    EngineShare,
    Finished,
    PreviewBatches,
    Previews,
    ReturnCalls,
    Stream,
)
from plas.protocol.frames import CommandFrame, PoolClaim
from tests.engine.server_harness import Harness, build_dispatch


class Owner:
    def __init__(self, cell):
        self._frames, self._sent_count = [], 0
        self.group = EngineGroup(0, "host", 1, 1.0, self._frames.append, cell)
        self.send_commands()
        self.send_commands()
        self.group.tick(0.0)

    def send_commands(self, *commands, claims=None):
        frame = CommandFrame(0, 1, 1, self._sent_count, 0.0, list(commands), claims)
        self.group.handle_frame(frame, 0.0)
        self._sent_count += 1

    def take_reports(self, *types):
        self.group.flush(0.0)
        reports = [report for frame in self._frames for report in frame.reports]
        self._frames.clear()
        return [report for report in reports if isinstance(report, types)]


@pytest.fixture
def owners():
    return [Owner(0), Owner(1)]


@pytest.fixture
def hosted(owners):
    hosted = HostedEngine(Harness().engine, [owner.group for owner in owners])
    hosted.update_attachments(0.0)
    return hosted


def preview_attempts(hosted, *commands):
    """Preview each command's attempt on the routes that its group has given to the engine."""
    previews = Previews(defaultdict(list), {})
    for command in commands:
        previews.token_counts[command.attempt_id] = 2
        for number, request_id in command.stream_routes:
            previews.items_by_connection[number].append((request_id, 1, 0, 1, "text"))
    hosted.apply_update(lambda now: hosted.engine.report_previews(previews, now), 0.0)


def test_each_shard_gets_only_the_previews_of_its_attempts(owners, hosted):
    dispatches = [build_dispatch(index, stream_routes=((5, 10 + index),)) for index in range(2)]
    for owner, dispatch in zip(owners, dispatches, strict=True):
        owner.send_commands(dispatch)
    preview_attempts(hosted, *dispatches)
    preview_attempts(hosted, dispatches[0])
    reports = [owner.take_reports(PreviewBatches) for owner in owners]
    assert list(map(len, reports)) == [2, 1]
    for index, (report, *_) in enumerate(reports):
        assert report.batches == {5: msgpack.encode([(10 + index, 1, 0, 1, "text")])}
        assert msgpack.decode(report.token_counts)[index] == 2


def test_routes_end_with_their_generation(owners, hosted):
    owner = owners[0]
    owner.send_commands(dispatch := build_dispatch(0, stream_routes=((5, 10),)))
    owner.group.handle_frame(CommandFrame(0, 1, 2, 0, 0.0, []), 0.0)
    preview_attempts(hosted, dispatch)
    stream = Stream(0, 0, ((7, 11),))
    owner.group.handle_frame(CommandFrame(0, 1, 2, 1, 0.0, [stream]), 0.0)
    preview_attempts(hosted, stream)
    assert [list(report.batches) for report in owner.take_reports(PreviewBatches)] == [[], [7]]


def test_fractions_follow_the_claims_and_each_shard_sees_the_load_of_the_other(owners, hosted):
    owners[0].send_commands(dispatch := build_dispatch(1))
    owners[1].send_commands(claims={hosted.engine.spec.model: PoolClaim(2.0)})
    hosted.update_attachments(0.0)
    assert [owner.take_reports(EngineShare)[-1] for owner in owners] == [
        EngineShare(0, 0.25, 2, False, 0, 0, 2.0),
        EngineShare(0, 0.75, 2, True, 1, dispatch.prompt_tokens, 0.0, 2.0),
    ]


def test_attempt_with_the_id_of_another_shard_is_returned_and_disturbs_nothing(owners, hosted):
    owners[0].send_commands(build_dispatch(7))
    owners[1].send_commands(build_dispatch(7), Abort(0, 7))
    assert [item.outcome for item in owners[1].take_reports(Finished)] == ["aborted"]
    assert not owners[0].take_reports(Finished)
    assert [work.attempt_id for work in hosted.engine.get_work(0.0)] == [7]


@pytest.mark.usefixtures("hosted")
def test_shard_takes_back_only_its_own_calls(owners):
    for attempt_id, owner in enumerate(owners):
        owner.send_commands(build_dispatch(attempt_id))
    owners[0].send_commands(ReturnCalls(0, 2, 1 << 20))
    assert [len(owner.take_reports(Finished)) for owner in owners] == [1, 0]


def test_every_shard_learns_of_a_failure_before_its_attempts_end(owners, hosted):
    for attempt_id, owner in enumerate(owners):
        owner.send_commands(build_dispatch(attempt_id))
    hosted.engine.abandon_attempts("crashed", 0.0)
    hosted.fail("crashed")
    for owner in owners:
        assert list(map(type, owner.take_reports(EngineFailed, Finished))) == [
            EngineFailed,
            Finished,
        ]


def test_last_shard_with_a_lease_keeps_the_engine(owners, hosted):
    for owner in owners:
        hosted.unassign_group(owner.group)
    hosted.update_attachments(0.0)
    assert [owner.group.draining for owner in owners] == [{0}, set()]
