"""A scheduler that lacks CPU time keeps its shards, and frees those that it loses."""

import asyncio
import gc
import weakref
from contextlib import closing
from unittest.mock import Mock

import pytest

from plas.deploy.policies import create_policy
from plas.runtime import garbage_collection
from plas.scheduler.server.driver import SchedulerServer
from plas.scheduler.server.ownership import Ownership
from plas.scheduler.server.round_trips import SLOW_ROUND_TRIP_S
from plas.store.interface import Layout, Membership
from tests.scheduler.test_server import InterruptedStore, build_config
from tests.store.memory_store import MemoryStore
from tests.store.servers import wait_until

REPLY_ITERATION_COUNT = 4


class DelayedStore:
    """Each reply takes `delay_s`, and then some iterations of the event loop."""

    def __init__(self, heartbeat_delay_s, echo_delay_s):
        self.round_trips_s = []
        self._heartbeat_delay_s, self._echo_delay_s = heartbeat_delay_s, echo_delay_s

    async def send_heartbeat(self, row):
        self.round_trips_s.append(row.round_trip_us / 1e6)
        await self._wait_for_reply(self._heartbeat_delay_s)
        return Membership([], [])

    async def echo_payload(self, _payload):
        await self._wait_for_reply(self._echo_delay_s)

    async def _wait_for_reply(self, delay_s):
        await asyncio.sleep(delay_s)
        for _ in range(REPLY_ITERATION_COUNT):
            await asyncio.sleep(0)


def measure_round_trip_s(monkeypatch, store, iteration_s):
    """Run in virtual time, in which each iteration takes `iteration_s` and no CPU time."""
    now = 0.0

    async def run_heartbeats():
        nonlocal now
        server = SchedulerServer(build_config(), "scheduler", store, create_policy)
        check = Mock(poll=lambda _membership: asyncio.sleep(0, False))
        task = asyncio.create_task(Ownership(server, store, check, "scheduler", "", 1).run())
        while len(store.round_trips_s) < 20 and not task.done():
            now += iteration_s
            await asyncio.sleep(0)
        assert task.cancel()

    with monkeypatch.context() as patches:
        patches.setattr("time.monotonic", lambda: now)
        asyncio.run(run_heartbeats())
    return store.round_trips_s[-1]


@pytest.mark.parametrize("iteration_s", [0.02, 0.1, 1.0])
def test_long_iterations_do_not_look_like_a_slow_link(monkeypatch, iteration_s):
    store = DelayedStore(0.001, 0.001)
    assert measure_round_trip_s(monkeypatch, store, iteration_s) < SLOW_ROUND_TRIP_S


@pytest.mark.parametrize("delays_s", [(0.15, 0.15), (2.0, 2.0), (0.001, 0.6)])
def test_delay_of_the_link_is_measured(monkeypatch, delays_s):
    round_trip_s = measure_round_trip_s(monkeypatch, DelayedStore(*delays_s), 0.001)
    assert round_trip_s == pytest.approx(max(delays_s[0], 0.15), abs=0.01)


def test_lost_shard_is_freed_without_an_automatic_collection(monkeypatch):
    async def lose_shard(database):
        server = SchedulerServer(
            build_config(), "scheduler", InterruptedStore(database), create_policy
        )
        task = asyncio.create_task(
            garbage_collection.run_collections(lambda: server.dropped_shard_count)
        )
        for epoch in range(2):
            server.add_shard(0, database.acquire_shard(0, epoch, 1))
            programs = weakref.ref(server.shards[0].programs)
            server.drop_shard(0)
            await wait_until(lambda reference=programs: reference() is None)
        task.cancel()

    monkeypatch.setattr(garbage_collection, "COLLECTION_INTERVAL_S", 0.01)
    gc.disable()
    try:
        with closing(MemoryStore()) as database:
            database.open(Layout(0, 1, 1))
            asyncio.run(lose_shard(database))
    finally:
        gc.enable()
