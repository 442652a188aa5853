"""Decides when a scheduler handles each message, and passes it to its handler."""

import math
import time
from collections.abc import Callable, Iterator
from functools import partial
from typing import Protocol, TypeVar

from plas.protocol import rpc
from plas.protocol.balancing import LoadReport
from plas.protocol.base import Reply
from plas.protocol.calls import (
    AbandonCall,
    Error,
    GetCall,
    GetPrompt,
    ProgramRequest,
    Request,
    Submit,
    SupplyPrompt,
    Unsubscribe,
)
from plas.protocol.engines import PreviewBatches, Progress
from plas.protocol.failures import contain_errors, list_failures
from plas.protocol.frames import Hello, ReportFrame
from plas.protocol.slots import SlotMap
from plas.protocol.statistics import GetStats, ShardStats
from plas.protocol.usage import GetUsage
from plas.protocol.wire import (
    Announcement,
    Ping,
    Probe,
    ServerClaim,
    ShardRequest,
    ToScheduler,
    WatchConnection,
)
from plas.runtime.budget import CpuBudget
from plas.runtime.config import ClusterConfig
from plas.scheduler.server.balancing import BalancingDriver, Scheduler
from plas.scheduler.server.cell_monitor import CellMonitor
from plas.scheduler.server.clock import WallClock
from plas.scheduler.server.inbox import Inbox, QueuedRequest, has_priority
from plas.scheduler.server.peers import Peers
from plas.scheduler.server.pipeline import (
    CommitPipeline,
)
from plas.scheduler.server.sample_cache import SampleCache
from plas.scheduler.server.server_assigner import ServerAssigner
from plas.scheduler.server.shard_failures import ShardFailures
from plas.scheduler.server.stats_queries import Query, StatsQueries
from plas.scheduler.server.stats_reply import ProgramScan, build_stats
from plas.scheduler.shard import Shard
from plas.store.rollback import RollbackDetector

# Every request holds memory until its commit ends, which takes as long as an outage of the store.
MAX_BACKLOG_BYTES = 128 << 20
RESERVED_BACKLOG_BYTES = 128 << 20
"""This is added for the requests that are no new work, such as resends of admitted calls."""
MIN_LARGE_PROMPT_BYTES = 1 << 20
LARGE_PROMPT_SHARE = 0.75
"""Of `MAX_BACKLOG_BYTES`. One tenant's burst of large prompts could otherwise fill all of it."""
MIN_PREVIEWS_PER_GATEWAY = 8
"""A frame costs as much as this many previews. Fewer wait for others until the next commit."""
INTERNAL_ERROR_VERSION = 6
"""The first protocol version with the error code `internal_error`."""
FOLLOW_UP_TYPES = (Unsubscribe, SupplyPrompt)
"""These requests have no reply, and their ID is that of a waiting request."""

NodeMessage = Probe | SlotMap | WatchConnection | LoadReport | ServerClaim
"""These address no shard."""
T = TypeVar("T")


class Driver(Scheduler, Protocol):
    balancing: BalancingDriver
    config: ClusterConfig
    failures: ShardFailures
    monitor: CellMonitor
    store_heartbeat_at: float
    wall_clock: WallClock

    def update_shard(
        self, shard: Shard, update: Callable[..., T], *arguments: object
    ) -> T | None: ...

    def discard_shard(self, index: int, error: Exception) -> None: ...

    def build_announcement(self) -> Announcement: ...


def _count_previews(message: ToScheduler) -> float:
    """The start of a real server's output counts as infinitely many, so it never waits.

    So does the answer to a probe, which releases committed results.
    """
    if type(message) is Probe:
        return math.inf
    preview_count = 0
    for report in message.reports if type(message) is ReportFrame else ():
        if type(report) is PreviewBatches:
            preview_count += report.preview_count
        elif type(report) is Progress and report.deltas and not report.deltas[0].offset:
            return math.inf
    return preview_count


def _get_backlog_limit_bytes(request: ProgramRequest | GetUsage) -> float:
    if type(request) is Submit:
        is_large = len(request.content) >= MIN_LARGE_PROMPT_BYTES
        return MAX_BACKLOG_BYTES * (LARGE_PROMPT_SHARE if is_large else 1)
    is_old_work = has_priority(request) or (type(request) is GetCall and bool(request.wait))
    is_old_work |= type(request) is AbandonCall  # No gateway repeats it, and a retry needs it.
    return MAX_BACKLOG_BYTES + (RESERVED_BACKLOG_BYTES if is_old_work else 0)


def _find_session_hint(shard: Shard, request: Submit) -> Reply | None:
    return shard.admission.find_session_hint(request)


class MessageHandler:
    def __init__(
        self,
        name: str,
        cell: int,
        scheduler: Driver,
        store: RollbackDetector,
        peers: Peers,
        pipeline: CommitPipeline,
        inbox: Inbox,
    ) -> None:
        self.min_preview_count = MIN_PREVIEWS_PER_GATEWAY
        """So many previews are handled at once, because they need no commit."""
        self._name = name
        self._cell = cell
        self._scheduler = scheduler
        self._store = store
        self._peers = peers
        self._pipeline = pipeline
        self._inbox = inbox
        self._server_assigner = ServerAssigner()
        self._samples = SampleCache()
        self._queries = StatsQueries(self._send_stats, scheduler.read_clock)

    def queue_messages(self, connection: rpc.Connection, messages: list[ToScheduler]) -> bool:
        """Return whether the messages of `connection` should not wait for the next commit."""
        inbox, preview_count = self._inbox, 0.0
        if self._scheduler.failures.has_suspects:
            messages = [item for item in messages if not self._refuse_request(connection, item)]
        for message in messages:
            if not isinstance(message, (Request, GetUsage)):
                inbox.add_message(connection, message)
                preview_count += _count_previews(message)
            elif type(message) is Unsubscribe:
                inbox.add_unsubscribe(connection, message)
            elif type(message) is SupplyPrompt or (
                type(message) is GetPrompt and self._peers.is_host(connection)
            ):  # An attempt waits for it, and it needs no commit.
                inbox.add_message(connection, message)
                preview_count = math.inf
            elif (
                type(message) is Submit
                and message.is_session_alias
                and (shard := self._scheduler.shards.get(message.shard))
                and (hint := self._scheduler.update_shard(shard, _find_session_hint, message))
            ):
                connection.send(hint)
            elif (
                size_bytes := inbox.request_bytes + self._pipeline.backlog_bytes
            ) < _get_backlog_limit_bytes(message):
                inbox.add_request(connection, message)
            elif message.shard in self._scheduler.shards:
                text = f"scheduler {self._name} has {size_bytes} uncommitted bytes"
                connection.send(Error(message.request_id, "scheduler_overloaded", text))
            else:
                self._reject_as_not_owner(connection, message.request_id, message.shard)
        return preview_count >= self.min_preview_count

    def _refuse_request(self, connection: rpc.Connection, message: ToScheduler) -> bool:
        """Return whether `message` is a quarantined request."""
        if not (
            isinstance(message, ShardRequest)
            and self._scheduler.failures.quarantines[message.shard].has_request(message)
        ):
            return False
        if type(message) not in FOLLOW_UP_TYPES:
            text = f"an internal error has stopped shard {message.shard} twice for this request"
            self._send_internal_error(connection, message.request_id, text)
        return True

    def _send_internal_error(self, connection: rpc.Connection, request_id: int, text: str) -> None:
        has_code = self._scheduler.slot_maps.current.get_fleet_version() >= INTERNAL_ERROR_VERSION
        connection.send(
            Error(request_id, "internal_error" if has_code else "outcome_unknown", text)
        )

    def handle_inbox(self, max_request_count: int) -> bool:
        """Give each kind of work one budget. Return whether the next event should continue."""
        self._handle_messages(self._inbox.take_round())
        if self._inbox.has_backlog():
            self._handle_requests(self._inbox.take_requests(max_request_count))
        is_scanning = self._queries.answer_queries()
        return is_scanning or self._inbox.has_backlog() or self._inbox.has_messages()

    def handle_early_messages(self, connection: rpc.Connection) -> None:
        self._handle_messages(self._inbox.take_early_messages(connection))

    def handle_last_messages(self, connection: rpc.Connection) -> None:
        """Its requests, and its messages beyond one budget, are lost as if in the network."""
        self.handle_early_messages(connection)
        self._inbox.discard_messages(connection)

    def _handle_requests(self, requests: Iterator[QueuedRequest]) -> None:
        peers, now, budget = self._peers.ids, self._scheduler.read_clock(), CpuBudget()
        for queued in requests:
            request = queued.request
            if (peer := peers.get(queued.connection)) is None:
                continue
            if (shard := self._scheduler.shards.get(request.shard)) is not None:
                self._pipeline.backlog_bytes += queued.size_bytes
                try:
                    if isinstance(request, GetUsage):
                        shard.handle_usage_request(peer, request, now)
                    elif queued.unsubscribe is None or not shard.waiters.can_discard(request):
                        shard.handle_request(peer, request, now)
                    if queued.unsubscribe is not None:
                        shard.handle_request(peer, queued.unsubscribe, now)
                except Exception as error:
                    self._scheduler.discard_shard(shard.index, error)
            elif type(request) not in FOLLOW_UP_TYPES:
                self._reject_as_not_owner(queued.connection, request.request_id, request.shard)
            if budget.is_spent():
                return

    def _reject_as_not_owner(self, connection: rpc.Connection, request_id: int, shard: int) -> None:
        text = f"scheduler {self._name} does not own shard {shard}"
        connection.send(Error(request_id, "not_owner", text))

    def _handle_messages(self, messages: Iterator[tuple[rpc.Connection, ToScheduler]]) -> None:
        while self._inbox.pings:
            with contain_errors("task", "the handler of a Ping"):
                self._handle_ping(*self._inbox.pings.popleft())
        scheduler, now, budget = self._scheduler, self._scheduler.read_clock(), CpuBudget()
        for connection, message in messages:
            assert not isinstance(message, Ping)
            if isinstance(message, NodeMessage):
                with contain_errors("task", f"the handler of a {type(message).__name__}"):
                    self._handle_node_message(connection, message, now)
            elif (shard := scheduler.shards.get(message.shard)) is None:
                if not isinstance(message, (ReportFrame, Hello, *FOLLOW_UP_TYPES)):
                    self._reject_as_not_owner(connection, message.request_id, message.shard)
            elif isinstance(message, GetStats):
                self._queries.add_query(connection, shard, message)
            else:
                peer = self._peers.ids[connection]
                handle = self._handle_shard_message
                if remainder := scheduler.update_shard(shard, handle, peer, message, now):
                    self._inbox.return_message(connection, remainder)
                    return
            if budget.is_spent():
                return

    def _handle_node_message(
        self, connection: rpc.Connection, message: NodeMessage, now: float
    ) -> None:
        if isinstance(message, Probe):
            self._peers.probes.record_answer(self._peers.ids[connection], message.number)
            self._scheduler.update_shards(lambda shard: shard.release_probed_retries(now))
        elif isinstance(message, SlotMap):
            self._scheduler.slot_maps.offer(message)
        elif isinstance(message, WatchConnection):
            self._peers.add_watch(connection, message.client_nonce)
        elif isinstance(message, LoadReport):
            self._scheduler.balancing.answer_report(connection, message)
        else:
            connection.send(self._server_assigner.answer_claim(message, time.monotonic()))

    def _handle_shard_message(
        self, shard: Shard, peer: int, message: ShardRequest | ReportFrame | Hello, now: float
    ) -> ReportFrame | None:
        """Return the part of `message` that is left for the next event."""
        if peer in self._peers.leaseless_hosts and isinstance(message, (ReportFrame, Hello)):
            return None
        if isinstance(message, ReportFrame):
            frame, remainder = shard.hosts.split_frame(message)
            shard.handle_frame(frame, now)
            if remainder is not None:
                shard.hosts.expect_remainder(remainder)
            return remainder
        if isinstance(message, Hello):
            shard.handle_hello(peer, message)
        elif isinstance(message, (Unsubscribe, SupplyPrompt, GetPrompt)):
            shard.handle_request(peer, message, now)
        else:
            assert not isinstance(message, (Request, GetStats, GetUsage))
            shard.handle_resize_request(peer, message, now)
        return None

    def _handle_ping(self, connection: rpc.Connection, ping: Ping) -> None:
        self._peers.record_ping(connection, ping)
        self._scheduler.monitor.record_ping(ping)
        for position in ping.positions:
            self._store.report_position(position)
        if ping.host is not None:
            self._scheduler.monitor.hosts.record_ping(
                ping.host, connection, self._scheduler.wall_clock.get_time()
            )
        if ping.map_version < self._scheduler.slot_maps.current.version:
            connection.send(self._scheduler.slot_maps.current)
        if ping.role == "remote":
            connection.send_urgent(self._scheduler.build_announcement())

    def _send_stats(self, query: Query, scan: ProgramScan | None) -> None:
        connection, shard, request_id = query.connection, query.shard, query.request.request_id
        if self._scheduler.shards.get(shard.index) is not shard:
            self._reject_as_not_owner(connection, request_id, shard.index)
            return
        if scan is not None:
            with contain_errors("statistics", f"the statistics of shard {shard.index}"):
                build_reply = partial(self._build_stats, shard, query.request, scan)
                connection.send(self._samples.get_or_build(query.request, shard.epoch, build_reply))
                return
        self._send_internal_error(connection, request_id, "the statistics have failed")

    def _build_stats(self, shard: Shard, request: GetStats, scan: ProgramScan) -> ShardStats:
        stats = build_stats(
            shard,
            request,
            self._scheduler.read_clock(),
            scan=scan,
            owner=self._name,
            store_heartbeat_age_s=time.monotonic() - self._scheduler.store_heartbeat_at,
            store_status=self._scheduler.monitor.store_status,
        )
        settings = self._scheduler.config.cells[self._cell]
        self._scheduler.monitor.report_health(
            stats.load, self._scheduler.scheduler_addresses, settings
        )
        stats.load.failures = self._peers.list_failures()
        if failures := list_failures():
            stats.load.failures[f"scheduler {self._name}"] = failures
        return stats
