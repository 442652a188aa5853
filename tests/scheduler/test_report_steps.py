"""Results with many dependent calls take several events, wherever their frame comes from."""

import asyncio
import time

import pytest

from plas.protocol.engines import Dispatch, Snapshot
from plas.protocol.frames import Hello
from plas.protocol.settings import HEARTBEAT_INTERVAL_S, HOST_TIMEOUT_S
from plas.scheduler.state import report_steps
from tests.scheduler.shard_harness import build_finished
from tests.scheduler.test_server import RecordingConnection, start_server, store

__all__ = ["store"]

PROGRAM_IDS, FAN_OUT = "abc", 4


@pytest.fixture
def results(harness, monkeypatch):
    """Those of the root of each program."""
    monkeypatch.setattr(report_steps, "MAX_DEPENDENTS_PER_STEP", FAN_OUT)
    for harness.program_id in PROGRAM_IDS:
        harness.submit("root")
        for index in range(FAN_OUT):
            harness.submit(f"c{index}", parent="root")
    return list(map(build_finished, harness.host.take_commands(Dispatch)))


def count_results(harness):
    return sum(len(program.history) for program in harness.shard.programs.live.values())


def count_results_by_event(harness, store, frames):
    async def receive_frames():
        server, connection, task = start_server(store)
        task.cancel()
        server.shards[0], counts, has_backlog = harness.shard, [], True
        for frame in frames:
            server._inbox.add_message(connection, frame)
        while has_backlog:
            has_backlog = server._messages.handle_inbox(0)
            counts.append(count_results(harness))
        return list(dict.fromkeys(filter(None, counts)))

    return asyncio.run(receive_frames())


@pytest.mark.parametrize("has_takeover", [False, True])
def test_each_event_ends_one_call_with_many_dependents(harness, store, results, has_takeover):
    host = harness.host
    if has_takeover:
        harness.fail_over()
        harness.shard.handle_hello(host.peer, Hello(0, "host", host.peer, host.generation))
        harness.commit()
        host.sent_count, results = 0, [Snapshot([host.spec], [], results)]
    generation, frames = host.generation, [host.build_frame(*results), host.build_frame()]
    assert count_results_by_event(harness, store, frames) == [1, 2, 3]
    harness.commit()
    assert host.generation == generation
    assert len(host.take_commands(Dispatch)) == len(PROGRAM_IDS) * FAN_OUT


def test_lost_remainder_of_a_frame_starts_a_generation(harness, results):
    host, generation = harness.host, harness.host.generation
    first, remainder = harness.shard.hosts.split_frame(host.build_frame(*results))
    harness.shard.handle_frame(first, harness.now)
    harness.shard.hosts.expect_remainder(remainder)
    host.report()
    assert host.generation > generation and count_results(harness) == 1


@pytest.mark.parametrize("has_heartbeat", [False, True])
def test_host_is_not_lost_while_its_frames_wait_behind_a_round(
    harness, store, results, has_heartbeat
):
    async def tick_during_round():
        server, connection, task = start_server(store)
        task.cancel()
        server.accept_connection(other_connection := RecordingConnection())
        other_host, hosts = harness.add_host(), harness.shard.hosts
        server.shards[0], server.read_clock = harness.shard, lambda: harness.now
        server._peers.ids[other_connection] = other_host.peer
        server._inbox.add_message(connection, harness.host.build_frame(*results))
        server._messages.handle_inbox(0)
        if has_heartbeat:
            server._inbox.add_message(other_connection, other_host.build_frame())
        for _ in range(round(2 * HOST_TIMEOUT_S / HEARTBEAT_INTERVAL_S)):
            harness.now += HEARTBEAT_INTERVAL_S
            hosts.by_incarnation[harness.host.peer].heartbeat_age_s = 0.0
            server.store_heartbeat_at = time.monotonic()
            server._tick_shards(expires_programs=False)
        assert (other_host.peer in hosts.by_incarnation) == has_heartbeat

    asyncio.run(tick_during_round())
