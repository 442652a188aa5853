"""What a scheduler knows about the health of its cell: the store, and the nodes that have left."""

import asyncio
import time
from collections.abc import Collection, Iterable
from contextlib import suppress

from plas.protocol.settings import HEARTBEAT_INTERVAL_S
from plas.protocol.statistics import ShardLoad, StoreStatus
from plas.protocol.versions import PROTOCOL_VERSION
from plas.protocol.wire import Ping
from plas.runtime.config import CellSettings
from plas.runtime.timers import compute_aligned_delay_s
from plas.scheduler.server.departures import DepartureTracker
from plas.scheduler.server.host_registry import HostRegistry
from plas.scheduler.server.node_problems import (
    ConfigCheck,
    list_config_statuses,
    list_node_problems,
)
from plas.scheduler.server.peers import Peers
from plas.scheduler.shard import Shard
from plas.store.interface import Store, StoreUnavailableError

STORE_STATUS_INTERVAL_S = 1.0


class CellMonitor:
    """Shards log the lost nodes, so that a scheduler that starts later knows them too."""

    def __init__(self, store: Store, peers: Peers, config_check: ConfigCheck) -> None:
        self.address = ""
        """The one that this scheduler advertises."""
        self.crashed_addresses: list[str] = []
        self.config_check = config_check
        self.has_heard_witness = False
        self.hosts = HostRegistry()
        self.store_status: StoreStatus | None = None
        self._store_status_at = 0.0
        self._departures = DepartureTracker()
        self._store = store
        self._peers = peers

    async def poll_store_status(self) -> None:
        while True:
            status, started_at = None, time.monotonic()
            with suppress(StoreUnavailableError):
                status = await self._store.read_status()
                self._store_status_at = started_at
            self.store_status = status
            await asyncio.sleep(
                compute_aligned_delay_s(STORE_STATUS_INTERVAL_S, HEARTBEAT_INTERVAL_S)
            )

    def record_ping(self, ping: Ping) -> None:
        self.has_heard_witness |= ping.is_witness
        self._departures.record_ping(ping)

    def forget_lost_nodes(self, unix_time: float) -> None:
        """A reload confirms that the nodes which have not returned are removed."""
        self.hosts.expire_hosts(unix_time, requires_replacement=False)
        self._departures.forget_crashes()

    def restore_lost_nodes(self, shard: Shard) -> None:
        self.hosts.add_lost_hosts(shard.lost_hosts)
        self._departures.merge_peak_counts(shard.peak_node_counts)

    def record_lost_nodes(
        self, shards: Iterable[Shard], scheduler_addresses: Collection[str], unix_time: float
    ) -> None:
        self.hosts.expire_hosts(unix_time)
        self._update_departures(scheduler_addresses)
        lost_hosts = self.hosts.list_lost_hosts()
        for shard in shards:
            shard.lost_hosts = lost_hosts
            shard.peak_node_counts = self._departures.get_peak_counts()

    def report_health(
        self, load: ShardLoad, scheduler_addresses: Collection[str], settings: CellSettings
    ) -> None:
        """Set the fields of `load` that describe the whole cell."""
        load.store_age_s = time.monotonic() - self._store_status_at
        load.missing_engine_counts = self.hosts.count_missing_engines()
        load.missing_server_urls = self.hosts.list_missing_servers()
        self._update_departures(scheduler_addresses)
        load.departed_nodes = self._departures.list_nodes()
        nodes = set(self._peers.list_node_versions())
        load.node_versions = sorted({PROTOCOL_VERSION, *(version for _, version in nodes)})
        load.outdated_nodes = sorted(node for node in nodes if node[1] < PROTOCOL_VERSION)
        load.missing_node_counts = self._departures.count_missing_nodes(settings)
        statuses = list_config_statuses(self._peers.pings, self.address)
        statuses.add((f"scheduler {self.address}", self.config_check.get_status()))
        load.node_problems = sorted(
            set(load.node_problems)
            | {(node, status.problem) for node, status in statuses if status.problem}
            | list_node_problems(self._peers.pings, scheduler_addresses)
        )
        load.pending_changes = sorted(
            {(node, status.pending_change) for node, status in statuses if status.pending_change}
        )

    def _update_departures(self, addresses: Collection[str]) -> None:
        pings, now = self._peers.pings, time.monotonic()
        self._departures.update(pings, addresses, now, self.crashed_addresses)
