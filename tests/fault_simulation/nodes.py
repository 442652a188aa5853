"""Drivers of the real cores, in place of the servers."""

import random

import msgspec

from plas.deploy.policies import create_policy
from plas.engine.host.group import EngineGroup
from plas.engine.simulated.engine import SimulatedEngine
from plas.protocol.engines import EngineSpec, Work
from plas.protocol.frames import Hello, ReportFrame
from plas.protocol.settings import HEARTBEAT_INTERVAL_S
from plas.protocol.wire import Announcement
from plas.scheduler.core.programs import decode_snapshot
from plas.scheduler.server.leases import LeaseTable
from plas.scheduler.server.pipeline import LOOKUP_TIMEOUT_S
from plas.scheduler.shard import Shard
from plas.scheduler.state.records import CommitRecord, ProgramRecord
from plas.scheduler.validation import validate_state
from plas.store.interface import CommitStatus, Layout, ProgramStatus, SchedulerRow
from tests.fault_simulation.network import Node
from tests.store.memory_store import MemoryStore

COMMIT_TIMEOUT_S = 0.2

decode_commit_record = msgspec.msgpack.Decoder(CommitRecord[ProgramRecord | None]).decode


class StoreNode(Node):
    def __init__(self, network, name="store", layout=None):
        super().__init__(name, network)
        self.database = MemoryStore()
        self.database.open(layout or Layout(0, 1, 1))
        self._commit_numbers = {}
        self.states = {}
        """The last stored record of each program (None if deleted), for the check of P3."""

    def call(self, caller, on_reply, method, *arguments):
        """The request and the reply can each be lost, so the caller may not learn the outcome."""

        def execute():
            self.network.transmit(self, caller, on_reply, method(*arguments))

        self.network.transmit(caller, self, execute)

    def commit(self, batch):
        [outcome] = self.database.commit([batch])
        is_new = batch.number > self._commit_numbers.get(batch.shard, 0)
        if outcome.status == CommitStatus.COMMITTED and is_new:
            self._commit_numbers[batch.shard] = batch.number
            records = {
                key: decode_snapshot(state).record if status == ProgramStatus.DORMANT else None
                for key, status, state in batch.programs
                if status != ProgramStatus.IMPORTING
            }
            for entry in decode_commit_record(batch.record).changes:
                if entry.state is not None:
                    records[entry.key] = entry.state
            self.states.update(records)
        return outcome


class SchedulerNode(Node):
    guard = None
    max_in_flight = 1

    def __init__(self, name, cluster):
        super().__init__(name, cluster.network, cluster.max_clock_drift)
        self.cluster = cluster
        self.boot()

    def boot(self):
        self.boot_count += 1
        self.incarnation = self.network.rng.getrandbits(60) + 1
        self.shard = None
        self.leases = LeaseTable()
        self.call_later(self.network.rng.uniform(0, 1), self.tick)

    def tick(self):
        self.call_later(HEARTBEAT_INTERVAL_S, self.tick)
        self.send_heartbeat()
        if self.shard is not None:
            self.shard.tick(self.read_clock())
            validate_state(self.shard)
            for peer in self.cluster.peers:
                self.network.send(self, peer, Announcement({0: self.shard.epoch}, []))
            self.flush()

    def send_heartbeat(self):
        store = self.cluster.store
        row = SchedulerRow(self.name, self.incarnation, "", False)
        store.call(self, self.observe_membership, store.database.send_heartbeat, row)

    def observe_membership(self, membership):
        self.leases.observe(membership, HEARTBEAT_INTERVAL_S)
        if self.shard is None and self.leases.plan_owners(1).get(0) == self.incarnation:
            self.acquire_shard(membership.shards[0].epoch)

    def acquire_shard(self, epoch):
        store = self.cluster.store
        store.call(self, self.start_shard, store.database.acquire_shard, 0, epoch, self.incarnation)

    def start_shard(self, acquisition):
        cluster = self.cluster
        if acquisition is not None and acquisition.epoch not in cluster.shards:
            self.shard = Shard(
                cluster.shard_index,
                cluster.settings,
                cluster.limits,
                1.0,
                self.read_clock(),
                acquisition,
                cluster.log_limits,
                create_policy=create_policy,
                usage_origin=self.incarnation + (acquisition.epoch << 8),  # A log can be reset.
                guard=self.guard,
            )
            self.outcomes = {}
            cluster.shards[acquisition.epoch] = self.shard

    def receive(self, source, message):
        if self.shard is None:
            return
        peer = self.cluster.peers.index(source)
        if isinstance(message, Hello):
            self.shard.handle_hello(peer, message)
        elif isinstance(message, ReportFrame):
            self.shard.handle_frame(message, self.read_clock())
        else:
            self.shard.handle_request(peer, message, self.read_clock())
        self.flush()

    def disconnect(self, source):
        if self.shard is not None:
            self.shard.handle_disconnect(peer := self.cluster.peers.index(source))
            self.shard.hosts.confirm_close(peer)

    def flush(self):
        if (pending := self.shard.take_lookup()) is not None:
            self.send_lookup(self.shard, pending)
        ready = self.shard.take_ready(self.read_clock(), self.max_in_flight)
        if ready.batch is not None:
            self.send_batch(self.shard, ready.batch)
        for peer, message in ready.messages:
            self.network.send(self, self.cluster.peers[peer], message)

    def send_lookup(self, shard, pending):
        def apply_result(are_absent):
            if self.shard is shard and pending in shard._lookups.in_flight:
                shard.complete_lookup(pending, are_absent, self.read_clock())
                self.flush()

        store = self.cluster.store
        store.call(self, apply_result, store.database.are_keys_absent, pending.lookup)
        self.call_later(LOOKUP_TIMEOUT_S, apply_result, False)

    def send_batch(self, shard, batch):
        """Repeat `batch` until its outcome is known, and apply the outcomes in order."""
        is_oldest = batch.number == shard.commit_number + 1

        def is_pending():
            is_known = batch.number <= shard.commit_number or batch.number in self.outcomes
            return self.shard is shard and not is_known

        def apply_outcome(outcome):
            if outcome.status == CommitStatus.COMMIT_MISSING:
                assert not is_oldest, "only a batch that overtakes another one can miss a commit"
            elif is_pending() and outcome.status == CommitStatus.FENCED:
                self.shard = None
            elif is_pending():
                self.outcomes[batch.number] = outcome
                while next_outcome := self.outcomes.pop(shard.commit_number + 1, None):
                    shard.complete_batch(next_outcome.reads, self.read_clock())
                self.flush()

        if is_pending():
            self.cluster.store.call(self, apply_outcome, self.cluster.store.commit, batch)
            self.call_later(COMMIT_TIMEOUT_S, self.send_batch, shard, batch)


class PeerNode(Node):
    """Follows the announcements of schedulers, as `Directory` does."""

    owner = None
    epoch = 0

    def receive(self, source, message):
        if not isinstance(message, Announcement):
            self.handle_message(source, message)
        elif message.epochs[0] > self.epoch:
            self.owner, self.epoch = source, message.epochs[0]
            self.handle_owner_change()

    def send(self, message):
        if self.owner is not None:
            self.network.send(self, self.owner, message)


class HostNode(PeerNode):
    def __init__(self, name, cluster):
        super().__init__(name, cluster.network, cluster.max_clock_drift)
        self.cluster = cluster
        self.group = None
        self.boot()

    def boot(self):
        if self.group is not None:
            self.record_work()
        self.boot_count += 1
        self.owner, self.epoch, self.draining = None, 0, set()
        incarnation = self.network.rng.getrandbits(60)
        self.group = EngineGroup(self.cluster.shard_index, self.name, incarnation, 1.0, self.send)
        self.advanced_at = self.read_clock()
        for index in range(2):
            self.add_engine(index)
        self.call_later(self.network.rng.uniform(0, 3), self.tick)
        self.call_later(0.0, self.poll)

    def add_engine(self, index):
        spec = EngineSpec(index, f"{self.name}/{index}", self.cluster.cache_tokens)
        spec.host_tier = self.cluster.host_tier
        rng = random.Random(self.network.rng.getrandbits(64))
        self.group.add_engine(SimulatedEngine(spec, self.cluster.settings, rng), self.read_clock())
        self.flush()

    def drain_engine(self, index):
        if index in self.group.engines:
            self.draining.add(index)
            self.group.drain_engine(index)

    def fail_engine(self, index):
        if index in self.group.engines:
            self.flush()
            self.draining.discard(index)
            self.group.fail_engine(index, "injected failure")
            self.call_later(self.network.rng.uniform(0, 3), self.add_engine, index)

    def tick(self):
        self.call_later(HEARTBEAT_INTERVAL_S, self.tick)
        self.group.tick(self.read_clock())
        self.flush()

    def poll(self):
        self.call_later(0.1, self.poll)
        self.group.report_streams(self.read_clock())
        self.flush()

    def handle_owner_change(self):
        self.group.handle_owner_change(True, self.read_clock())

    def handle_message(self, source, frame):
        self.group.handle_frame(frame, self.read_clock())
        self.flush()

    def flush(self):
        self.advanced_at = self.read_clock()
        self.group.advance(self.advanced_at)
        self.record_work()
        self.group.flush(self.advanced_at)
        for index in sorted(self.draining - self.group.engines.keys()):
            self.draining.remove(index)
            self.call_later(self.network.rng.uniform(0, 1), self.add_engine, index)

    def record_work(self):
        work: list[Work] = list(self.group.results.values())
        for engine in self.group.engines.values():
            work += engine.get_work(self.advanced_at)
        for totals in work:
            dispatch = self.group.dispatches[totals.attempt_id]
            self.cluster.record_work(self.group, dispatch, totals.service_us)
