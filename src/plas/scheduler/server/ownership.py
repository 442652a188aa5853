"""Keeps a scheduler's lease, and acquires the shards that the plan gives it."""

import asyncio
import contextlib
import logging
import secrets
import statistics
import time
from collections import deque

from plas.protocol.rpc import split_address
from plas.protocol.settings import HEARTBEAT_INTERVAL_S
from plas.runtime.timers import sleep_aligned
from plas.scheduler.server.clock import WaitTimer
from plas.scheduler.server.driver import SchedulerServer
from plas.scheduler.server.leases import HoldDown, LeaseTable
from plas.scheduler.server.link_probe import LinkProbe
from plas.scheduler.server.startup import StartupCheck
from plas.store.interface import Membership, SchedulerRow, ShardRow, Store, StoreUnavailableError

# How long a new scheduler waits for the configured others, so that it does not take all shards.
STARTUP_GRACE_S = 2.0
ROUND_TRIP_SAMPLE_COUNT = 5

logger = logging.getLogger(__name__)


class Ownership:
    def __init__(
        self,
        server: SchedulerServer,
        store: Store,
        check: StartupCheck,
        name: str,
        address: str,
        seed_count: int,
    ) -> None:
        self.incarnation = secrets.randbits(62) + 1
        self.is_stopping = False
        """Set this to hand the shards over. `run` then returns once that is done or impossible."""
        self._server = server
        self._store = store
        self._check = check
        self._name = name
        self._address = address
        self._seed_count = seed_count
        self._leases = LeaseTable()
        self._round_trips_s: deque[float] = deque(maxlen=ROUND_TRIP_SAMPLE_COUNT)
        self._hold_down = HoldDown(self.incarnation)
        self._link_probe = LinkProbe(store)
        self._acquisitions: dict[int, asyncio.Task[None]] = {}

    async def run(self) -> None:
        started_at = observed_at = time.monotonic()
        async with asyncio.TaskGroup() as tasks:
            offers = None
            link_probes = tasks.create_task(self._link_probe.run())
            while True:
                try:
                    membership = await self._send_heartbeat()
                    if offers is None and await self._check.poll(membership):
                        self._check.close()
                        offers = tasks.create_task(self._server.slot_maps.store_offers())
                except StoreUnavailableError:
                    self._leases.observe_outage()
                    self._link_probe.observe_outage()
                    if self.is_stopping:
                        break
                else:
                    now = time.monotonic()
                    self._leases.observe(membership, now - observed_at)
                    observed_at = self._server.store_heartbeat_at = now
                    self._drop_lost_shards()
                    live = self._leases.list_live()
                    self._server.scheduler_addresses = self._leases.list_addresses()
                    self._server.monitor.crashed_addresses = self._leases.list_crashed_addresses()
                    if self.is_stopping:
                        if not (self._server.shards and self._plan_owners()):
                            break
                    elif offers and (
                        len(live) >= self._seed_count or now - started_at > STARTUP_GRACE_S
                    ):
                        self._start_acquisitions(tasks)
                    for row in self._leases.list_suspected():
                        tasks.create_task(self._probe_scheduler(row))
                    for row in self._leases.list_removable():
                        await self.remove_scheduler(row.name, row.incarnation)
                await sleep_aligned(HEARTBEAT_INTERVAL_S)
            link_probes.cancel()
            if offers is not None:
                offers.cancel()

    async def remove_scheduler(self, name: str, incarnation: int) -> None:
        with contextlib.suppress(StoreUnavailableError):  # Its lease then expires.
            await self._store.remove_scheduler(name, incarnation)

    async def _send_heartbeat(self) -> Membership:
        with contextlib.closing(WaitTimer()) as timer:
            membership = await self._store.send_heartbeat(self._describe_self())
            self._round_trips_s.append(timer.get_elapsed_s())
        self._link_probe.observe_heartbeat()
        if membership.recovery_version != self._server.recovery_version:
            self._server.recovery_version = membership.recovery_version
            for index in list(self._server.shards):  # Their positions are of the former store.
                self._server.drop_shard(index)
        if membership.map_version > self._server.slot_maps.current.version:
            await self._server.slot_maps.synchronize()
        return membership

    def _plan_owners(self) -> dict[int, int]:
        return self._leases.plan_owners(self._server.slot_maps.get_shard_count())

    def _update_round_trip_s(self) -> float:
        heartbeat_s = statistics.median_low(self._round_trips_s or [0])
        held_s = self._hold_down.update_round_trip_s(
            self._leases.list_live(), self._server.dropped_shard_count, time.monotonic()
        )
        return max(heartbeat_s, self._link_probe.get_round_trip_s(), held_s)

    def _describe_self(self) -> SchedulerRow:
        return SchedulerRow(
            self._name,
            self.incarnation,
            self._address,
            self.is_stopping,
            gateway_count=self._server.count_responsive_peers("gateway"),
            host_count=self._server.count_responsive_peers("engine_host"),
            round_trip_us=round(1e6 * self._update_round_trip_s()),
        )

    def _drop_lost_shards(self) -> None:
        for row in self._leases.membership.shards:
            shard = self._server.shards.get(row.shard)
            if shard is not None and shard.epoch < row.epoch:
                self._server.drop_shard(row.shard)

    def _start_acquisitions(self, tasks: asyncio.TaskGroup) -> None:
        plan = self._plan_owners()
        for row in self._leases.membership.shards:
            is_held = row.shard in self._server.shards or row.shard in self._acquisitions
            is_due = not (is_held or self._server.failures.is_backing_off(row.shard))
            if plan.get(row.shard) == self.incarnation and is_due:
                self._acquisitions[row.shard] = tasks.create_task(self._acquire_shard(row))

    async def _acquire_shard(self, row: ShardRow) -> None:
        try:
            acquisition = await self._store.acquire_shard(row.shard, row.epoch, self.incarnation)
            await (
                self._server.slot_maps.synchronize()
            )  # The former owner may have used a later map.
        except StoreUnavailableError as error:
            logger.warning("cannot acquire shard %d yet: %s", row.shard, error)
        else:
            if acquisition is not None and row.shard < self._server.slot_maps.get_shard_count():
                remaining_lease_s = self._leases.get_remaining_lease_s(row.owner_incarnation)
                self._server.add_shard(row.shard, acquisition, remaining_lease_s)
                while self._server.continue_takeover(row.shard):
                    await asyncio.sleep(0)
        finally:
            del self._acquisitions[row.shard]

    async def _probe_scheduler(self, row: SchedulerRow) -> None:
        """After a refused connection, the shards move without waiting for the lease."""
        try:
            async with asyncio.timeout(HEARTBEAT_INTERVAL_S):
                _, writer = await asyncio.open_connection(*split_address(row.address))
            writer.close()
        except ConnectionRefusedError:
            self._leases.mark_dead(row.incarnation)
        except OSError:
            pass  # It may be paused or cut off, which only the lease decides.
