"""Drives a scheduler's shards: their connections, their timers and their group commit."""

import asyncio
import logging
import secrets
import time
from collections.abc import Callable, Iterator
from itertools import count
from typing import TypeVar

from plas.policy.interface import PolicyFactory
from plas.protocol import rpc
from plas.protocol.failures import contain_errors
from plas.protocol.frames import ReportFrame
from plas.protocol.settings import HEARTBEAT_INTERVAL_S
from plas.protocol.wire import (
    Announcement,
    PeerRole,
    Ping,
    ToScheduler,
)
from plas.runtime.budget import CpuBudget
from plas.runtime.config import ClusterConfig
from plas.runtime.pacing import pace_event_loop
from plas.runtime.timers import compute_aligned_delay_s
from plas.scheduler.core.lookups import PendingLookup
from plas.scheduler.core.slot_guard import SlotGuard
from plas.scheduler.log.replay import Replay
from plas.scheduler.server.balancing import BalancingDriver
from plas.scheduler.server.cell_monitor import CellMonitor
from plas.scheduler.server.clock import WallClock
from plas.scheduler.server.commit_timer import CommitTimer
from plas.scheduler.server.first_calls import FirstCalls
from plas.scheduler.server.inbox import MAX_REQUESTS_PER_COMMIT, Inbox
from plas.scheduler.server.leases import LEASE_S
from plas.scheduler.server.messages import MIN_PREVIEWS_PER_GATEWAY, MessageHandler
from plas.scheduler.server.model_publisher import ModelPublisher
from plas.scheduler.server.node_problems import ConfigCheck
from plas.scheduler.server.output import send_output
from plas.scheduler.server.peers import Peers
from plas.scheduler.server.pipeline import (
    IDLE_MESSAGES_PER_S,
    MAX_COMMITS_IN_FLIGHT,
    CommitPipeline,
    choose_commit_interval_s,
)
from plas.scheduler.server.shard_failures import ShardFailures
from plas.scheduler.server.slot_maps import StoredSlotMap
from plas.scheduler.shard import Shard
from plas.scheduler.state.abandoned import Abandonment
from plas.scheduler.tracing.sender import TraceSender
from plas.store.interface import (
    Acquisition,
    Batch,
    CommitStatus,
    Outcome,
    StorePermanentError,
)
from plas.store.rollback import RollbackDetector

MAX_TAKEOVER_BYTES_PER_EVENT = 1 << 20
"""Heartbeats and the other shards run between the events of a takeover."""
EXPIRY_INTERVAL_TICKS = 8
STORE_SILENCE_S = 1.0
"""After this, the silence of an engine host is no evidence against it."""
BUSY_UTILIZATION = 0.75
"""Above this share of a core, the scheduler handles its inbox twice per commit. The replies of the
previous commit then leave in between. See journal/scheduler-backlog.md."""
PROBE_VERSION = 6
"""The first protocol version with `Probe`."""
T = TypeVar("T")

logger = logging.getLogger(__name__)


def _is_heartbeat(message: ToScheduler) -> bool:
    return type(message) is Ping or (type(message) is ReportFrame and not message.reports)


def _complete_lookup(
    shard: Shard, pending: PendingLookup, lookup: asyncio.Task[bool], now: float
) -> None:
    shard.complete_lookup(pending, lookup.result(), now)


class SchedulerServer:
    def __init__(
        self,
        config: ClusterConfig,
        name: str,
        store: RollbackDetector,
        create_policy: PolicyFactory,
        cell: int = 0,
        allows_model_rollback: bool = False,
    ) -> None:
        self.shards: dict[int, Shard] = {}
        self.dropped_shard_count = 0
        self.failures = ShardFailures()
        self.scheduler_addresses: list[str] = []
        self.store_heartbeat_at = time.monotonic()
        """When the store last answered a heartbeat."""
        self._silent_gateway_until = 0.0
        """Until then, a gateway that has timed out can return to its clients."""
        self.recovery_version = 0
        """That of the last heartbeat's `Membership`."""
        self.traces = TraceSender(config.fleet_id, config.time_scale)
        self.config = config
        self._cell = cell
        self._store = store
        self._create_policy = create_policy
        self._peers = Peers()
        config_check = ConfigCheck(config, lambda: self.slot_maps.current)
        self.monitor = CellMonitor(store, self._peers, config_check)
        self._has_events = asyncio.Event()
        self.balancing = BalancingDriver(config, cell, self, self._peers, self._has_events.set)
        self._unflushed_connections: set[rpc.Connection] = set()
        self._announced_change: tuple[int, int] | None = None
        self.slot_maps: StoredSlotMap = StoredSlotMap(store, cell, config, self._apply_slot_map)
        self._model_publisher = ModelPublisher(cell, config, allows_model_rollback)
        self._pipeline = CommitPipeline(store, self._apply_outcomes)
        self._commit_timer = CommitTimer()
        self._first_calls = FirstCalls(self.shards, self._pipeline, self._commit_timer)
        self._takeovers: dict[int, Iterator[int]] = {}
        self._inbox = Inbox()
        self._messages = MessageHandler(
            name, cell, self, store, self._peers, self._pipeline, self._inbox
        )
        self._store_error: StorePermanentError | None = None
        self._message_count = 0
        self._commit_interval_s = 0.0
        self._cycles_per_commit = 1
        self.wall_clock = WallClock()

    def read_clock(self) -> float:
        return self.wall_clock.get_time() * self.config.time_scale

    def add_shard(
        self, index: int, acquisition: Acquisition, remaining_lease_s: float = 0.0
    ) -> None:
        """Start the takeover, which a small log ends. `remaining_lease_s` is the former owner's."""
        self.drop_shard(index)
        self._pipeline.cancel_obsolete_commits(self.shards.values())
        self._takeovers[index] = self._take_over_shard(index, acquisition, remaining_lease_s)
        self.continue_takeover(index)

    def continue_takeover(self, index: int) -> bool:
        """Do the work of one event. Return whether more can remain."""
        size_bytes = 0
        try:
            for step_bytes in self._takeovers.get(index, ()):
                if (size_bytes := size_bytes + step_bytes) >= MAX_TAKEOVER_BYTES_PER_EVENT:
                    return True
        except Exception as error:
            self.discard_shard(index, error)
        self._takeovers.pop(index, None)
        return False

    def _take_over_shard(
        self, index: int, acquisition: Acquisition, remaining_lease_s: float
    ) -> Iterator[int]:
        replay, recovery_version = Replay(), self.recovery_version
        shard_count = self.slot_maps.get_shard_count()
        yield from replay.apply_records(acquisition.records)
        shard = self._create_shard(index, acquisition, replay)
        created_at = self.read_clock()
        yield from shard.take_over_programs(replay)
        shard.pools.postpone_attachment(self.read_clock() - created_at)
        is_removed = self.slot_maps.get_shard_count() <= index < shard_count
        if is_removed or recovery_version != self.recovery_version:
            shard.close()
            return
        self.shards[index] = shard
        shard.waiters.large_reads.is_congested = self._peers.is_congested
        shard.hosts.extend_timeouts(remaining_lease_s)
        self.monitor.restore_lost_nodes(shard)
        logger.info(
            "acquired shard %d at epoch %d with %d live programs",
            *(index, acquisition.epoch, len(shard.programs.live)),
        )
        self._configure_shards()
        self.balancing.repeat_summaries()
        self._announce()

    def _create_shard(self, index: int, acquisition: Acquisition, replay: Replay) -> Shard:
        config = self.config
        return Shard(
            index,
            config.policy,
            config.limits,
            config.time_scale,
            self.read_clock(),
            acquisition,
            create_policy=self._create_policy,
            usage_origin=secrets.randbits(63),
            guard=SlotGuard((self._cell, index), self.slot_maps, self.recovery_version),
            recovery_version=self.recovery_version,
            trace_sink=self.traces.records,
            probes=self._peers.probes,
            quarantine=self.failures.quarantines[index],
            replay=replay,
        )

    def apply_config(self, config: ClusterConfig, is_requested: bool = True) -> None:
        """Use the models, limits, tenants' settings and retention of a reloaded `config`."""
        if config.retention_s != self.config.retention_s:
            self.update_shards(Shard.cancel_expiries)
        self.config = config
        self._model_publisher.replace_config(config, is_requested)
        self.monitor.config_check.replace_config(config)
        self.monitor.forget_lost_nodes(self.wall_clock.get_time())
        self._configure_shards()

    def _configure_shards(self) -> None:
        slot_map = self.slot_maps.current
        slot_counts, total_count = slot_map.assignment.count_slots(), slot_map.count_slots()
        removed_counts = slot_map.count_removed_slots()
        self._peers.probes.is_enabled = slot_map.get_fleet_version() >= PROBE_VERSION

        def configure_shard(shard: Shard) -> None:
            shard_share = slot_counts[self._cell, shard.index] / total_count
            shard.pools.min_token_share = removed_counts[self._cell, shard.index] / total_count
            shard.apply_model_table(slot_map.model_table, self.read_clock())
            shard.set_limits(limits := self.config.limits)
            shard.prompt_cache.set_limit(limits.prompt_cache_bytes // len(self.shards))
            shard.set_tenants(self.config.tenants, shard_share, self.read_clock())

        self.update_shards(configure_shard)

    def update_shards(self, update: Callable[[Shard], object]) -> None:
        for shard in list(self.shards.values()):
            self.update_shard(shard, update)

    def update_shard(self, shard: Shard, update: Callable[..., T], *arguments: object) -> T | None:
        """Return `update(shard, *arguments)`, or None if the shard is lost or raises."""
        if self.shards.get(shard.index) is shard:
            try:
                return update(shard, *arguments)
            except Exception as error:
                self.discard_shard(shard.index, error)
        return None

    def discard_shard(self, index: int, error: Exception) -> None:
        """`error` can have left a half-applied change, which must never be committed."""
        if isinstance(error, StorePermanentError):
            self._store_error = error
        else:
            self.failures.record_error(index, error)
        self.drop_shard(index)
        self._announce()
        self._has_events.set()

    def drop_shard(self, index: int) -> None:
        shard = self.shards.pop(index, None)
        if shard is not None:
            logger.info("lost shard %d at epoch %d", index, shard.epoch)
            with contain_errors("shard", f"the cleanup of shard {index}"):
                shard.close()
            self.dropped_shard_count += 1

    def _apply_slot_map(self) -> None:
        self._configure_shards()
        for index in self.shards.keys() - range(self.slot_maps.get_shard_count()):
            self.drop_shard(index)
        # A resize has hundreds of steps, which each gateway learns from its own cell.
        slot_map = self.slot_maps.current
        first_version = slot_map.resize.resize_id if slot_map.resize else slot_map.version
        change = first_version, slot_map.model_table.version
        self._announce(includes_remote_peers=change != self._announced_change)
        self._announced_change = change

    def accept_connection(self, connection: rpc.Connection) -> None:
        self._peers.add_connection(connection)
        connection.on_progress = self._has_events.set
        connection.send_urgent(self.build_announcement())

    def forget_connection(self, connection: rpc.Connection) -> None:
        self._messages.handle_last_messages(connection)
        is_silent = self._peers.has_timed_out(connection, HEARTBEAT_INTERVAL_S)
        if is_silent and (ping := self._peers.pings.get(connection)) and ping.role == "gateway":
            self._silent_gateway_until = time.monotonic() + Abandonment.GATEWAY_SILENT.value
        peer, watched_peer = self._peers.remove_connection(connection)

        def disconnect_peer(shard: Shard) -> None:
            for result in connection.unsent_bulk:
                shard.handle_unsent_result(peer, result.request_id)
            shard.handle_disconnect(peer, is_silent)

        self.update_shards(disconnect_peer)
        if connection.is_closed_by_peer:
            self.update_shards(lambda shard: shard.hosts.confirm_close(watched_peer))
        self._has_events.set()

    def count_responsive_peers(self, role: PeerRole) -> int:
        return self._peers.count_responsive_peers(role)

    def close_connections(self) -> None:
        for connection in list(self._peers.ids):
            connection.close()

    def receive_messages(self, connection: rpc.Connection, messages: list[ToScheduler]) -> None:
        """Queue `messages` until the next commit, because a large batch keeps CPU caches warm."""
        self._message_count += len(messages)
        is_early = self._messages.queue_messages(connection, messages)
        if not self._has_events.is_set() and all(map(_is_heartbeat, messages)):
            self._messages.handle_early_messages(connection)  # The next tick sends any output.
            return
        self._has_events.set()
        if self._first_calls.inspect_messages(messages):
            connection.flush()  # It can have a session's hint.
            self._messages.handle_inbox(MAX_REQUESTS_PER_COMMIT)
            self.update_shards(lambda shard: self._first_calls.look_up_successors(shard, messages))
            self.update_shards(self._first_calls.continue_admission)
            self._send_early_output()
        elif is_early:
            self._messages.handle_early_messages(connection)
            self._send_early_output()

    def _handle_inbox(self, max_request_count: int) -> bool:
        """Return whether work is left for the next event."""
        has_backlog = self._messages.handle_inbox(max_request_count)
        self._send_early_output()
        return has_backlog

    def _send_early_output(self) -> None:
        self.update_shards(self._start_lookup)
        with contain_errors("task", "the report to the balancer"):
            self.balancing.report_news()

    def _start_lookup(self, shard: Shard) -> None:
        self._pipeline.start_lookup(shard, self._commit_interval_s > 0)
        self._send_output(shard)

    async def run_ticks(self) -> None:
        for tick in count():
            initial_message_count, initial_cpu_s = self._message_count, time.thread_time()
            delay_s = compute_aligned_delay_s(HEARTBEAT_INTERVAL_S)
            await asyncio.sleep(delay_s)
            self.failures.expire_suspects()
            self._tick_shards(expires_programs=tick % EXPIRY_INTERVAL_TICKS == 0)
            self._peers.update_silent_peers(HEARTBEAT_INTERVAL_S)
            gateway_count = max(self.count_responsive_peers("gateway"), 1)
            self._messages.min_preview_count = MIN_PREVIEWS_PER_GATEWAY * gateway_count
            pools = (pool for shard in self.shards.values() for pool in shard.pools)
            has_servers = any(pool.engines.has_servers() for pool in pools)
            utilization = (time.thread_time() - initial_cpu_s) / delay_s
            self._cycles_per_commit = 2 if utilization > BUSY_UTILIZATION else 1
            messages_per_s = (self._message_count - initial_message_count) / delay_s
            self._pipeline.backoff.update_interval(delay_s, messages_per_s < IDLE_MESSAGES_PER_S)
            self._commit_interval_s = choose_commit_interval_s(
                messages_per_s,
                self._pipeline.commit_duration_s,
                self.config.time_scale if has_servers else None,
                utilization,
            )
            has_long_interval = has_servers and self._commit_interval_s > 0
            self._first_calls.is_enabled = has_long_interval and utilization <= BUSY_UTILIZATION
            self._announce(includes_remote_peers=False)
            self._has_events.set()

    def has_store(self) -> bool:
        """Return false once the other schedulers can have found this one's lease expired."""
        return time.monotonic() - self.store_heartbeat_at < LEASE_S

    def _tick_shards(self, expires_programs: bool) -> None:
        now, retention_s = self.read_clock(), self.config.retention_s
        is_reachable = self.has_store() and self._peers.hears_gateway(HEARTBEAT_INTERVAL_S)
        self._peers.update_slow_peers()
        with contain_errors("statistics", "the record of lost nodes"):
            self.monitor.record_lost_nodes(
                self.shards.values(), self.scheduler_addresses, self.wall_clock.get_time()
            )

        delayed_peers = {self._peers.ids[item] for item in self._inbox.list_delayed_hosts()}
        delayed_peers -= self._peers.leaseless_hosts
        delayed_peers.update(self._peers.list_peers_with_arriving_frames())

        def tick_shard(shard: Shard) -> None:
            shard.hosts.delayed_peers = delayed_peers
            shard.waiters.silent_peers = self._peers.silent_peers
            shard.set_silent_gateway(time.monotonic() < self._silent_gateway_until)
            shard.hosts.renews_leases = self.has_store()
            shard.hosts.hears_store = time.monotonic() - self.store_heartbeat_at < STORE_SILENCE_S
            shard.hosts.confirm_exits(self._peers.closed_hosts)
            shard.hosts.apply_silences(self._peers.host_silences_s)
            shard.hosts.mark_slow_links(self._peers.slow_peers)
            shard.tick(now, is_reachable, time.time())
            if self.recovery_version:
                shard.purge_stale_programs()
            self._send_output(shard)
            if expires_programs and retention_s is not None:
                shard.expire_programs(retention_s)

        self.update_shards(tick_shard)

    async def run_pacing(self) -> None:
        await pace_event_loop(lambda: self._message_count, self.config.batch_pause_s)

    async def run_commits(self) -> None:
        """Run until the store raises a `StorePermanentError`."""
        try:
            for cycle in count():
                await self._has_events.wait()
                # A reply of the store takes two iterations to reach `_apply_outcomes`, and the
                # next batch would delay it by milliseconds.
                await asyncio.sleep(0)
                await asyncio.sleep(0)
                self._has_events.clear()
                started_at = time.monotonic()
                has_backlog = self._handle_inbox(MAX_REQUESTS_PER_COMMIT // self._cycles_per_commit)
                if self._store_error is not None:
                    raise self._store_error
                slot_map, shards = self.slot_maps.current, self.shards.values()
                with contain_errors("task", "the publisher of the model table"):
                    if proposal := self._model_publisher.propose_slot_map(slot_map, shards):
                        self.slot_maps.offer(proposal)
                is_busy = True
                if cycle % self._cycles_per_commit:
                    self._has_events.set()  # The next cycle commits what this one has changed.
                elif self._pipeline.has_capacity():
                    is_busy = self._start_commit()
                if has_backlog:
                    self._has_events.set()
                elif is_busy:
                    interval_s = self._commit_interval_s / self._cycles_per_commit
                    await self._commit_timer.wait_for_interval(started_at, interval_s)
        finally:
            self._pipeline.cancel_tasks()

    def _start_commit(self) -> bool:
        """Return whether any shard has needed one."""
        return self._pipeline.start_commit(
            list(self.shards.values()),
            lambda shard: self.update_shard(shard, self._send_output, MAX_COMMITS_IN_FLIGHT),
        )

    def _apply_outcomes(self) -> None:
        if self._apply_due_outcomes():
            asyncio.get_running_loop().call_soon(self._apply_outcomes)
        # The next batch can take milliseconds to build, in which the event loop would send nothing.
        while self._unflushed_connections:
            self._unflushed_connections.pop().flush()
        self._has_events.set()

    def _apply_due_outcomes(self) -> bool:
        """Return whether the budget has ended the event."""
        now, budget = self.read_clock(), CpuBudget()
        for shards, commit in self._pipeline.take_outcomes():
            for position, shard in enumerate(shards):
                self.update_shard(shard, self._apply_outcome, commit, position, now)
            if budget.is_spent():
                return True
        for shard, pending, lookup in self._pipeline.take_lookup_results():
            self.update_shard(shard, _complete_lookup, pending, lookup, now)
            self.update_shard(shard, self._first_calls.continue_admission)
            self.update_shard(shard, self._send_output)  # `base_unknown` needs no commit.
            if budget.is_spent():
                return True
        return False

    def _apply_outcome(
        self, shard: Shard, commit: asyncio.Task[list[Outcome]], position: int, now: float
    ) -> None:
        outcome = commit.result()[position]
        if outcome.status != CommitStatus.COMMITTED:
            self.drop_shard(shard.index)
            return
        shard.complete_batch(outcome.reads, now)
        self._send_output(shard)

    def _send_output(self, shard: Shard, max_in_flight: int = 0) -> Batch | None:
        """Send the messages of `shard`, and return its next batch if `max_in_flight` allows one."""
        connections = self._peers.connections
        ready = shard.take_ready(self.read_clock(), max_in_flight)
        if shard.diversions.needs_announcement:
            shard.diversions.needs_announcement = False
            self._announce()
        for peer, message in ready.messages:
            connection = connections.get(peer)
            if connection is not None:
                if (request_id := send_output(connection, message)) is not None:
                    shard.handle_unsent_result(peer, request_id)
                self._unflushed_connections.add(connection)
        self._unflushed_connections.update(self._peers.send_probes())
        return ready.batch

    def build_announcement(self) -> Announcement:
        shards = self.shards.values()
        return Announcement(
            {shard.index: shard.epoch for shard in shards},
            self.scheduler_addresses,
            self.slot_maps.current.version,
            time.monotonic(),
            has_store=self.has_store(),
            has_gateway=self.count_responsive_peers("gateway") > 0,
            wall_time=self.wall_clock.get_time(),
            diversion_s=max((shard.diversions.get_remaining_s() for shard in shards), default=0.0),
            recovery_version=self.recovery_version,
            commit_numbers={shard.index: shard.commit_number for shard in shards},
            address=self.monitor.address,
            config_status=self.monitor.config_check.get_status(),
        )

    def _announce(self, includes_remote_peers: bool = True) -> None:
        self._peers.send_announcement(self.build_announcement(), includes_remote_peers)
