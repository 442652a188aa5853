"""One simulated member: the production `Failover`, `StallDetector` and `EtcdMember` on models."""

import asyncio
from contextlib import suppress
from copy import copy
from types import SimpleNamespace

import msgspec

from plas.deploy.member.context import wait_until
from plas.deploy.member.failover import Failover
from plas.deploy.member.patroni import LEADER_KEY, format_standby_names
from plas.deploy.member.peers import STATUS_TIMEOUT_S, PeerStatuses
from plas.deploy.member.processes import MemberError
from plas.deploy.member.restarts import (
    PatroniSession,
    complete_restart,
    prepare_restart,
    wait_until_restartable,
)
from plas.deploy.member.stalls import Activity, Stall, StallDetector
from plas.deploy.member.status import DatabaseStatus
from plas.deploy.member.supervisor import RESTART_DELAY_S
from tests.store.election_simulation.etcd import SimulatedEtcd


class Files(msgspec.Struct):
    """What survives a crash."""

    wal: tuple = ()
    """Each record is its timeline and a unique number. Its LSN is its index plus 1."""
    promoted_at: tuple | None = None
    standby_names: tuple = ()
    fallback: "Files | None" = None

    def get_position(self):
        return self.wal[-1][0], len(self.wal)


class SimulatedPeers(PeerStatuses):
    def __init__(self, member):
        super().__init__()
        self._member = member
        self._queues = {peer.name: asyncio.Queue() for peer in member.list_peers()}

    def publish_status(self, status):
        etcd = msgspec.structs.replace(
            status.etcd, admitted_session_ids=dict(status.etcd.admitted_session_ids)
        )
        status = msgspec.structs.replace(status, etcd=etcd)
        for peer in self._member.list_peers():
            if self._member.can_reach(peer, "status"):
                arrival_time = asyncio.get_running_loop().time() + peer.cluster.draw_delay_s()
                peer.peers._queues[status.name].put_nowait((arrival_time, status))

    async def follow_peer(self, name):
        while True:
            try:
                async with asyncio.timeout(STATUS_TIMEOUT_S):
                    arrival_time, status = await self._queues[name].get()
                    await asyncio.sleep(arrival_time - asyncio.get_running_loop().time())
                self.record_status(status)
            except TimeoutError:
                self.forget_peer(name)


class SimulatedDatabase:
    """PostgreSQL, as journal/external-assumptions.md describes it."""

    def __init__(self, member, files):
        self._member = member
        self._cluster = member.cluster
        self.files = files
        self.first_retained_lsn = 0
        self.fallback = SimpleNamespace(
            exists=lambda: self.files.fallback is not None,
            has_space=lambda: asyncio.sleep(0, True),
        )
        self.stop_server()

    def stop_server(self):
        self.started_at = self.upstream = None
        self.is_primary = self.is_streaming = self.is_damaged = False

    async def shut_down(self):
        for files in (peer.database.files for peer in self._list_connected_peers()):
            if self.is_primary and self.files.wal[: len(files.wal)] == files.wal:
                files.wal = self.files.wal
        self.is_primary = False
        self.stop_server()

    def _list_connected_peers(self):
        peers = [peer for peer in self._member.list_peers() if peer.database.is_streaming]
        return [peer for peer in peers if peer.database.upstream == self._member.name]

    def append_record(self, timeline):
        self.files.wal += ((timeline, next(self._cluster.numbers)),)

    def replicate(self):
        """Write a commit as a primary, or receive and acknowledge WAL as a standby."""
        self.is_streaming = False
        if self.is_primary:
            return self.append_record(self.files.get_position()[0])
        source = self._cluster.members.get(self.upstream)
        if not (source and source.database.started_at and self._member.can_reach(source, "wal")):
            return
        wal, source_files = self.files.wal, source.database.files
        if wal[-1][0] > source_files.wal[-1][0] or not (
            source.database.is_primary or self._cluster.allows_cascading
        ):
            return
        if len(wal) < source.database.first_retained_lsn:
            return
        self.is_streaming = True
        if source_files.wal[: len(wal)] == wal:
            lsn = max(len(wal), len(source_files.wal) - self._cluster.max_lag_record_count)
            self.files.wal = source_files.wal[: lsn + self._cluster.rng.randrange(6)]
        # The primary compares only the LSN, even if the standby has diverged.
        if source.database.is_primary and self._member.name in source_files.standby_names:
            self._cluster.acknowledge(source_files.wal[: len(self.files.wal)])

    def read_file_status(self):
        if not self.files.wal and self.files.fallback:
            return DatabaseStatus("unavailable")
        return self.read_directory_status()

    def save_fallback(self):
        if self._member.failover.needs_fallback():
            self.files.fallback = copy(self.files)

    def read_directory_status(self):
        if not self.files.wal:
            return DatabaseStatus("empty")
        return DatabaseStatus("unavailable", 1, promoted_at=self.files.promoted_at)

    async def read_status(self):
        status = self.read_file_status()
        if self.started_at:
            self.files.fallback = None
            if fork := self.files.promoted_at:
                fork = fork[0], sum(timeline <= fork[0] for timeline, _ in self.files.wal)
            status = msgspec.structs.replace(
                status,
                state="primary" if self.is_primary else "standby",
                position=self.files.get_position(),
                is_replay_idle=not self.is_primary,
                upstream=self.upstream,
                promoted_at=fork,
                is_streaming=self.is_streaming,
                started_at=self.started_at,
                is_damaged=self.is_damaged,
                connected_names=tuple(peer.name for peer in self._list_connected_peers()),
                standby_names=format_standby_names(self.files.standby_names),
            )
        await self._cluster.sleep_randomly()
        return status

    async def set_standby_names(self, names):
        await self._connect()
        self.files.standby_names = tuple(names)

    def record_promotion(self, position):
        self.files.promoted_at = self.files.promoted_at or position
        self._cluster.report_event(f"{self._member.name} may promote at {position}")

    def confirm_promotion(self):
        self.files.promoted_at = None
        self._cluster.report_event(f"{self._member.name} confirms its promotion")

    async def create_slots(self):
        await self._connect()

    async def can_connect(self, name):
        return self._member.can_reach(self._cluster.members[name], "wal")

    async def _connect(self):
        await self._cluster.sleep_randomly()
        if not self.started_at:
            raise MemberError("PostgreSQL is down")


class SimulatedMember:
    def __init__(self, cluster, name, files):
        self.cluster = cluster
        self.name = self.host = name
        self.etcd_peer_port = 2380
        self.database = SimulatedDatabase(self, files)
        self.flush_s = 0.001
        self.patroni_pause_count = 0
        self.task = None
        self._tasks, self._patroni_tasks = [], []

    def list_peers(self):
        return [member for member in self.cluster.members.values() if member is not self]

    def can_reach(self, peer, channel):
        link = (*sorted((self.name, peer.name)), channel)
        return bool(self.task and peer.task and not self.cluster.cut_links[link])

    def is_caught_up(self):
        status = self.failover.status
        return status.is_caught_up and status.database.started_at == (self.database.started_at or 0)

    def start(self):
        self.peers = SimulatedPeers(self)
        context = self._context = SimpleNamespace(
            member=self,
            members=self.cluster.members,
            peers=self.list_peers(),
            is_disk_full=lambda: False,
            read_disk_space=lambda: (1, 1),
        )
        self.etcd = SimulatedEtcd(self, context)
        disk = SimpleNamespace(get_flush_s=lambda: self.flush_s)
        self.failover = Failover(context, self.peers, self.database, self.etcd, self.etcd, disk)
        self.task = self.cluster.tasks.create_task(self._supervise())

    async def stop(self):
        """Stop cleanly. Return whether that ended the member, and not a `kill` meanwhile."""
        task = self.task
        await wait_until_restartable(self.peers, self.failover)
        if self.task is not task:
            return False
        task.cancel()
        for patroni_task in self._patroni_tasks:
            patroni_task.cancel()
        await self.database.shut_down()
        preparation = prepare_restart(self._context, self.peers, self.failover, self.etcd)
        self._tasks.append(self.cluster.tasks.create_task(preparation))
        await asyncio.wait(self._tasks[-1:])
        if is_running := self.task is task:
            self.kill()
        return is_running

    def kill(self):
        self.task.cancel()
        self.task = None
        for task in self._tasks + self._patroni_tasks:
            task.cancel()
        self.database.stop_server()

    async def _supervise(self):
        coroutines = [self.failover.publish_statuses(), self.failover.run_elections()]
        coroutines += [self.peers.follow_peer(peer.name) for peer in self.list_peers()]
        self._tasks = list(map(self.cluster.tasks.create_task, (*coroutines, self._run_etcd())))
        stalls = StallDetector(self.failover, self.database)
        while True:
            files = self.database.files
            if not files.wal and files.fallback and not self.failover.find_source():
                self.database.files = copy(files.fallback)
            await wait_until(lambda: self.etcd.status.has_quorum)
            try:
                await complete_restart(self._context, self.failover, self.etcd)
            except MemberError:
                await asyncio.sleep(RESTART_DELAY_S)
            else:
                await self._run_until_stall(stalls)

    async def _run_etcd(self):
        while True:
            with suppress(MemberError):
                await self.etcd.run_session()
            await asyncio.sleep(RESTART_DELAY_S)

    async def _run_until_stall(self, stalls):
        session = PatroniSession(self.etcd, self.failover)
        create_task = self.cluster.tasks.create_task
        stall = create_task(stalls.wait_for_stall(lambda: Activity.SLEEPING))
        self._patroni_tasks = [stall, create_task(self._run_patroni())]
        await wait_until(lambda: stall.done() or session.needs_restart())
        is_stalled = stall.done()
        for task in self._patroni_tasks:
            task.cancel()
        if is_stalled and stall.result() is Stall.DAMAGED:
            await stalls.send_remaining_wal()
        self.database.stop_server()
        if is_stalled:
            if stall.result().requires_copy() or (
                stall.result() is Stall.DAMAGED and await stalls.wait_for_successor()
            ):
                self.database.save_fallback()
                self.database.files = Files(fallback=self.database.files.fallback)
            self.cluster.report_event(f"{self.name} stalls with {stall.result().name}")

    async def _run_patroni(self):
        while True:
            await asyncio.sleep(self.cluster.rng.uniform(0.01, 0.6))
            if self.patroni_pause_count:
                continue
            with suppress(MemberError):
                leader, _ = await self.etcd.read_key(LEADER_KEY)
                if self.database.files.wal and not self.database.started_at:
                    self.database.started_at = next(self.cluster.numbers)
                elif leader == self.name:
                    if self.database.started_at and not self.database.is_primary:
                        await self._promote()
                elif self.database.is_primary:
                    self.database.stop_server()
                elif leader is not None:
                    await self._follow(self.cluster.members[leader])

    async def _follow(self, leader):
        database, source = self.database, leader.database
        if (wal := database.files.wal) and database.upstream != leader.name:
            database.upstream, database.is_streaming = leader.name, False
        elif source.is_primary and self.can_reach(leader, "wal"):
            if wal and (
                source.files.wal[: len(wal)] == wal or wal[-1][0] == source.files.wal[-1][0]
            ):
                return  # Patroni detects a divergence by the timelines.
            # A rewind or a base backup leaves no usable data if it is interrupted.
            database.stop_server()
            database.save_fallback()
            database.files.wal = ()
            self.cluster.report_event(f"{self.name} copies from {leader.name}")
            await asyncio.sleep(self.cluster.rng.uniform(0.1, 2))
            if source.is_primary and self.can_reach(leader, "wal"):
                database.files.wal = source.files.wal
                database.files.standby_names = source.files.standby_names

    async def _promote(self):
        replies = []
        reader = SimpleNamespace(at_eof=lambda: False)
        writer = SimpleNamespace(write=replies.append, close=lambda: None)
        hook = self.cluster.tasks.create_task(self.failover.answer_promotion_hook(reader, writer))
        try:
            while not hook.done():
                await asyncio.wait([hook], timeout=0.5)
                if not hook.done() and (await self.etcd.read_key(LEADER_KEY))[0] != self.name:
                    return
        finally:
            hook.cancel()
        if replies:
            await asyncio.sleep(self.cluster.rng.uniform(0, 0.5))
            self.database.append_record(self.database.files.get_position()[0] + 1)
            self.database.is_primary, self.database.upstream = True, None
            self.cluster.report_event(
                f"{self.name} promotes to {self.database.files.get_position()}"
            )
