"""Connects a scheduler's shards to the fleet's balancer, and its own balancer to the fleet."""

import time
from collections.abc import Callable
from typing import Protocol

from plas.protocol import rpc
from plas.protocol.balancing import BalancerReply, LoadReport
from plas.protocol.failures import record_failure
from plas.runtime.config import ClusterConfig
from plas.scheduler.balancing.balancer import Balancer
from plas.scheduler.balancing.link import BalancerLink, Candidate, list_candidates
from plas.scheduler.pools.engines import SUMMARY_TIMEOUT_S
from plas.scheduler.server.peers import Peers
from plas.scheduler.server.slot_maps import StoredSlotMap
from plas.scheduler.shard import Shard


class Scheduler(Protocol):
    shards: dict[int, Shard]
    scheduler_addresses: list[str]
    slot_maps: StoredSlotMap

    def read_clock(self) -> float: ...

    def has_store(self) -> bool: ...

    def update_shards(self, update: Callable[[Shard], object]) -> None: ...


class BalancingDriver:
    """A longer context reaches all shards at once, so that none rejects a call that can run."""

    def __init__(
        self,
        config: ClusterConfig,
        cell: int,
        scheduler: Scheduler,
        peers: Peers,
        request_commit: Callable[[], None],
    ) -> None:
        self.link = BalancerLink(
            config,
            self._list_candidates,
            self._build_report,
            self._receive,
            lambda: scheduler.slot_maps.current.get_fleet_version(),
        )
        self._config = config
        self._cell = cell
        self._scheduler = scheduler
        self._peers = peers
        self._request_commit = request_commit
        self._balancer = Balancer()
        self._summaries, self._replied_at = BalancerReply({}, []), 0.0

    def report_news(self) -> None:
        if any(shard.sharing.has_news for shard in self._list_reporting_shards()):
            self.link.send_report()

    def repeat_summaries(self) -> None:
        """Tell a new shard what the others know."""
        if time.monotonic() - self._replied_at < SUMMARY_TIMEOUT_S:
            self._apply_reply(self._summaries)

    def answer_report(self, connection: rpc.Connection, report: LoadReport) -> None:
        slot_map = self._scheduler.slot_maps.current
        is_news = self._balancer.is_news(report, slot_map)
        try:
            reply = self._balancer.handle_report(report, slot_map, time.monotonic())
        except Exception as error:
            record_failure("task", "the balancer, which starts again without its state", error)
            self._balancer = Balancer()
            return
        connection.send(reply)
        for peer_connection, ping in self._peers.pings.items() if is_news else ():
            if ping.role == "scheduler":
                peer_connection.send(BalancerReply(reply.models, []))

    def _list_candidates(self) -> list[Candidate]:
        own = [(self._cell, address) for address in self._scheduler.scheduler_addresses]
        return list_candidates(self._scheduler.slot_maps.current, self._config, own)

    def _list_reporting_shards(self) -> list[Shard]:
        """A shard without a store gives no leases, so it must get no engines."""
        return list(self._scheduler.shards.values()) if self._scheduler.has_store() else []

    def _build_report(self) -> LoadReport:
        shards, now = self._list_reporting_shards(), self._scheduler.read_clock()
        return LoadReport([shard.sharing.build_report(self._cell, now) for shard in shards])

    def _receive(self, reply: BalancerReply) -> None:
        self._summaries, self._replied_at = BalancerReply(reply.models, []), time.monotonic()
        self._apply_reply(reply)

    def _apply_reply(self, reply: BalancerReply) -> None:
        now = self._scheduler.read_clock()
        self._scheduler.update_shards(
            lambda shard: shard.sharing.apply_reply(reply, self._cell, now)
        )
        if reply.orders:
            self._request_commit()
