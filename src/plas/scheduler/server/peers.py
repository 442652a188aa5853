"""A scheduler's connections: their peer IDs, and which of them are silent, slow or closed."""

import logging
import time
from itertools import count

from msgspec.structs import replace

from plas.protocol import rpc
from plas.protocol.settings import HOST_TIMEOUT_S, STARTED_STREAM_TIMEOUT_S
from plas.protocol.statistics import FailureSummary
from plas.protocol.wire import Announcement, HostSummary, PeerRole, Ping, Probe
from plas.scheduler.server.round_trips import PeerRoundTrips
from plas.scheduler.state.probes import PeerProbes

RESPONSIVE_SILENT_TICKS = 4
MAX_SILENT_TICKS = 24
MAX_SILENT_PING_INTERVALS = 3
MAX_HOST_SILENCE_S = 600.0
MAX_SILENCE_DIFFERENCE_S = 1.0
"""Silences that differ by no more than this can have begun with the same partition."""

logger = logging.getLogger(__name__)
_NO_PING = Ping()


def name_node(connection: rpc.Connection, ping: Ping) -> str:
    if ping.host is not None:
        return f"engine {ping.host.name}"
    roles = {"remote": "gateway" if ping.is_gateway else "client", "engine_host": "engine"}
    return f"{roles.get(ping.role, ping.role)} {connection.get_peer_host()}"


class Peers:
    def __init__(self) -> None:
        self.ids: dict[rpc.Connection, int] = {}
        self.connections: dict[int, rpc.Connection] = {}
        self.pings: dict[rpc.Connection, Ping] = {}
        """The last ping of each peer."""
        self.slow_peers: set[int] = set()
        self.silent_peers: set[int] = set()
        self.probes = PeerProbes()
        self.leaseless_hosts: set[int] = set()
        """Their engines cannot work, so shards do not hear them, and retry their calls."""
        self.closed_hosts: dict[int, float] = {}
        """By incarnation, when each engine host closed its connection, unless it has returned."""
        self.host_silences_s: dict[int, float] = {}
        """By incarnation, the time since each engine host's last ping, without local pauses."""
        self._watched_hosts: dict[rpc.Connection, HostSummary] = {}
        """By each connection that watches one that has ended."""
        self._round_trips: PeerRoundTrips[int] = PeerRoundTrips()
        self._watched_peers: dict[rpc.Connection, int] = {}
        """By the connection that has sent a `WatchConnection` for the peer."""
        self._new_ids = count()

    def add_connection(self, connection: rpc.Connection) -> None:
        peer = self.ids[connection] = next(self._new_ids)
        self.connections[peer] = connection

    def add_watch(self, watch: rpc.Connection, client_nonce: bytes) -> None:
        for connection, peer in self.ids.items():
            if connection.get_client_nonce() == client_nonce:
                self._watched_peers[watch] = peer

    def remove_connection(self, connection: rpc.Connection) -> tuple[int, int]:
        """Return its peer, and the peer that it watches or else its own again."""
        peer = self.ids.pop(connection)
        del self.connections[peer]
        host = self.pings.pop(connection, _NO_PING).host
        if host := host or self._watched_hosts.pop(connection, None):
            if connection.is_closed_by_peer:
                self.closed_hosts[host.incarnation] = time.monotonic()
            watches = (watch for watch, watched in self._watched_peers.items() if watched == peer)
            self._watched_hosts.update(dict.fromkeys(watches, host))
        self._round_trips.remove_peer(peer)
        self.probes.remove_peer(peer)
        watched_peer = self._watched_peers.pop(connection, peer)
        if connection.is_closed_by_peer and watched_peer in self.connections:
            self.connections[watched_peer].is_closed_by_peer = True
        return peer, watched_peer

    def record_ping(self, connection: rpc.Connection, ping: Ping) -> None:
        self.pings[connection] = ping
        if ping.role == "engine_host":
            self._reset_host_silences(ping.node_id)
        if ping.host is not None:
            self.closed_hosts.pop(ping.host.incarnation, None)
        if ping.echoed_at is not None:
            round_trip_s = time.monotonic() - ping.echoed_at
            self._round_trips.add_sample(self.ids[connection], ping.role, round_trip_s)

    def is_host(self, connection: rpc.Connection) -> bool:
        return self.pings.get(connection, _NO_PING).role == "engine_host"

    def count_responsive_peers(self, role: PeerRole) -> int:
        node_ids = {
            ping.node_id
            for connection, ping in self.pings.items()
            if ping.role == role and connection.silent_ticks <= RESPONSIVE_SILENT_TICKS
        }
        return len(node_ids)

    def list_node_versions(self) -> list[tuple[str, int]]:
        """Return the name and the highest protocol version of each peer that has sent a ping."""
        return [
            (name_node(connection, ping), connection.peer_versions.max_version)
            for connection, ping in self.pings.items()
            if connection.peer_versions
        ]

    def list_failures(self) -> dict[str, list[FailureSummary]]:
        """Return those of the cell's hosts and gateways. The gateways of a machine share a name."""
        failures: dict[str, list[FailureSummary]] = {}
        for connection, ping in self.pings.items():
            if ping.failures and (ping.host is not None or ping.role == "gateway"):
                failures.setdefault(name_node(connection, ping), []).extend(ping.failures)
        return failures

    def hears_gateway(self, tick_s: float) -> bool:
        """Return whether a gateway of any cell is responsive. Other cells' gateways ping rarely."""
        return any(
            ping.is_gateway
            and connection.silent_ticks <= ping.interval_s / tick_s + RESPONSIVE_SILENT_TICKS
            for connection, ping in self.pings.items()
        )

    def update_silent_peers(self, tick_s: float) -> None:
        """Count a tick of `tick_s`, and close the connections that have been silent too long."""
        self.silent_peers.clear()
        self.probes.count_tick()
        min_closed_at = time.monotonic() - STARTED_STREAM_TIMEOUT_S
        self.closed_hosts = {key: at for key, at in self.closed_hosts.items() if at > min_closed_at}
        self.host_silences_s = {
            key: silence_s + tick_s
            for key, silence_s in self.host_silences_s.items()
            if silence_s < MAX_HOST_SILENCE_S
        }
        for connection, peer in list(self.ids.items()):
            interval_s = self.pings.get(connection, _NO_PING).interval_s
            if connection.silent_ticks * tick_s > interval_s > 0:
                self.silent_peers.add(peer)
            if self._watched_peers.get(connection) not in self.connections:
                connection.silent_ticks += 1
            if self.has_timed_out(connection, tick_s):
                connection.close()

    def has_timed_out(self, connection: rpc.Connection, tick_s: float) -> bool:
        interval_s = self.pings.get(connection, _NO_PING).interval_s
        is_overdue = connection.silent_ticks * tick_s > MAX_SILENT_PING_INTERVALS * interval_s
        return connection.silent_ticks > MAX_SILENT_TICKS and is_overdue

    def list_peers_with_arriving_frames(self) -> list[int]:
        return [peer for connection, peer in self.ids.items() if connection.is_frame_arriving()]

    def is_congested(self, peer: int) -> bool:
        return peer in self.connections and self.connections[peer].is_congested()

    def send_probes(self) -> list[rpc.Connection]:
        """Send the probes that the shards have requested, and return their connections."""
        connections = []
        for peer, number in self.probes.take_requests():
            connections.append(self.connections[peer])
            connections[-1].send(Probe(number))
        return connections

    def update_slow_peers(self) -> None:
        self.leaseless_hosts = self._round_trips.find_leaseless_hosts()
        previous_peers, self.slow_peers = self.slow_peers, self._round_trips.find_slow_peers()
        for peer in (previous_peers ^ self.slow_peers) & self.connections.keys():
            connection = self.connections[peer]
            logger.warning(
                "the link to the %s at %s is %s",
                self.pings[connection].role,
                connection.get_peer_host(),
                "slow" if peer in self.slow_peers else "no longer slow",
            )

    def send_announcement(self, announcement: Announcement, includes_remote_peers: bool) -> None:
        for connection, peer in self.ids.items():
            role = self.pings.get(connection, _NO_PING).role
            if connection in self._watched_peers or role == "scheduler":
                continue
            if peer in self.slow_peers:
                connection.send_urgent(replace(announcement, has_slow_link=True))
            elif includes_remote_peers or role != "remote":
                connection.send_urgent(announcement)

    def _reset_host_silences(self, incarnation: int) -> None:
        """If a host returns, this scheduler can have been cut off, also from the other hosts."""
        silences_s = self.host_silences_s
        if (ended_silence_s := silences_s.get(incarnation, 0.0)) > HOST_TIMEOUT_S:
            for key, silence_s in silences_s.items():
                if abs(silence_s - ended_silence_s) <= MAX_SILENCE_DIFFERENCE_S:
                    silences_s[key] = 0.0
        silences_s[incarnation] = 0.0
