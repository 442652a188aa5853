"""Connections from a gateway or an engine host to the owners of one cell's shards."""

import asyncio
import logging
import math
import secrets
import time
from collections import defaultdict
from collections.abc import Callable, Iterable
from contextlib import closing, suppress

import msgspec

from plas.protocol import rpc
from plas.protocol.calls import AnyReply
from plas.protocol.failures import list_failures
from plas.protocol.frames import CommandFrame
from plas.protocol.moves import Redirect
from plas.protocol.settings import HEARTBEAT_INTERVAL_S
from plas.protocol.slots import SlotMap, SlotMapCache, find_missed_cell
from plas.protocol.statistics import ConfigStatus
from plas.protocol.wire import (
    Announcement,
    FromScheduler,
    HostSummary,
    PeerRole,
    Ping,
    Probe,
    ShardPosition,
    WatchConnection,
)
from plas.runtime.config import ClusterConfig, ConfigError
from plas.runtime.security import build_credentials
from plas.runtime.timers import sleep_aligned

# Counted in ticks, so that a pause of this process does not look like a failure of the peer.
MAX_SILENT_TICKS = 16
REMOTE_PING_TICKS = 8
"""A connection to another cell is checked once per this many ticks."""
PINGED_CELLS_PER_CHECK = 25
"""A gateway can be connected to every cell. In a larger fleet, a cell is pinged at every check only
while it owes a reply, so the pings per gateway and per scheduler do not grow with the fleet."""
RECONNECT_INTERVAL_S = 0.1
MAX_CLOCK_SAMPLES = 8
MIN_CLOCK_STEP_S = 0.5
"""An owner's clock that gains more between two announcements can reveal a local suspension."""
STARTUP_CHECK_COUNT = 4
"""Before so many checks, a scheduler that has not been heard does not count as unreachable."""
PAUSE_S = 4.0
"""A longer gap between two checks of the connections is a pause of this process."""

logger = logging.getLogger(__name__)


class Owner(msgspec.Struct):
    connection: rpc.Connection | None = None
    epoch: int = 0
    has_slow_link: bool = False
    has_store: bool = True
    has_gateway: bool = False
    recovery_version: int = 0
    commit_number: int = 0
    clock_offsets_s: tuple[float, ...] = msgspec.field(
        default_factory=lambda: (time.time() - time.monotonic(),)
    )
    """Of its latest announcements. Each is too low by the delay of its announcement."""
    clock_steps: tuple[tuple[float, float], ...] = ()
    """The monotonic time and the size in seconds of the latest steps of `clock_offset_s`."""
    lost_at: float | None = None
    """Unless it serves the shard and has its store, the monotonic time since which it does not."""
    returned_at: float = 0.0
    """When `lost_at` has last become None."""

    @property
    def clock_offset_s(self) -> float:
        """At most the lead of its `Announcement.wall_time` over the local monotonic clock."""
        return max(self.clock_offsets_s)

    def record_clock_offset(self, offset_s: float, is_new_owner: bool) -> None:
        if (step_s := offset_s - self.clock_offset_s) > MIN_CLOCK_STEP_S:
            self.clock_steps = ((time.monotonic(), step_s), *self.clock_steps)[:MAX_CLOCK_SAMPLES]
        earlier_offsets_s = () if is_new_owner else self.clock_offsets_s
        self.clock_offsets_s = (offset_s, *earlier_offsets_s)[:MAX_CLOCK_SAMPLES]

    def convert_time(self, local_time: float) -> float:
        """Return at most the owner's `Announcement.wall_time` at the monotonic `local_time`.

        The monotonic clock stops while the machine is suspended, so later steps do not count.
        """
        later_steps_s = sum(step_s for at, step_s in self.clock_steps if at >= local_time)
        return local_time + self.clock_offset_s - later_steps_s

    def set_available(self, is_available: bool) -> None:
        if is_available and self.lost_at is not None:
            self.lost_at, self.returned_at = None, time.monotonic()
        elif not is_available and self.lost_at is None:
            self.lost_at = time.monotonic()


class MapRequest(msgspec.Struct):
    """The latest version of the slot map for which any directory of a process has asked."""

    version: int = 0


class Directory:
    """Tracks the scheduler that announces the highest epoch of each shard.

    `on_owner_change(shard)` is called whenever the shard's owner gets another connection or epoch,
    or loses its connection. Whatever was sent for the shard before may then be lost.

    Whichever end of a connection has the later slot map sends it to the other. Each ping has the
    owners' last positions, by which a scheduler finds that its store has been rolled back.
    """

    def __init__(
        self,
        config: ClusterConfig,
        cell: int,
        role: PeerRole,
        slot_maps: SlotMapCache,
        on_message: Callable[[AnyReply | CommandFrame], None],
        on_owner_change: Callable[[int], None],
        has_unconfirmed_requests: Callable[[], bool] = lambda: False,
        map_request: MapRequest | None = None,
        addresses: Iterable[str] = (),
    ) -> None:
        """`addresses` are tried beside those of `config` and `slot_maps` until one answers."""
        self.role = role
        self.node_id, self.listener_id, self.is_gateway = secrets.randbits(63), "", False
        self.is_witness, self.config_status = False, ConfigStatus()
        """Those of `Ping`."""
        self.on_diversion: Callable[[float], None] = lambda _: None
        """Gets each positive `Announcement.diversion_s`."""
        self._config = config
        self._cell = cell
        self._slot_maps = slot_maps
        self._owners: defaultdict[int, Owner] = defaultdict(lambda: Owner(lost_at=time.monotonic()))
        self._credentials = build_credentials(config, cell, slot_maps.get_known_fleet_version)
        self.announced_addresses = list(addresses)
        self._announced_map_version: int | None = None
        self._connections: dict[str, rpc.Connection | None] = {}
        self._clock_offsets_s: dict[rpc.Connection, float] = {}
        """`sent_at` of each scheduler's last announcement, minus the local time of its arrival."""
        self._announcements: dict[rpc.Connection, Announcement] = {}
        self._needs_connections = asyncio.Event()
        self._has_connected = False
        self._host_summary: HostSummary | None = None
        self._on_message = on_message
        self._on_owner_change = on_owner_change
        self._has_unconfirmed_requests = has_unconfirmed_requests
        self._map_request = map_request or MapRequest()
        self._checks_until_ping = self._check_count = 0
        self._checked_at, self._resumed_at = time.monotonic(), -PAUSE_S

    @property
    def owners(self) -> list[Owner]:
        """The owner of each shard that the cell has in the current slot map."""
        shard_count = self._slot_maps.current.get_shard_count(self._cell)
        return [self._owners[shard] for shard in range(shard_count)]

    def get_owner(self, shard: int) -> Owner:
        return self._owners[shard]

    def list_positions(self) -> list[ShardPosition]:
        return [
            ShardPosition(shard, owner.recovery_version, owner.epoch, owner.commit_number)
            for shard, owner in self._owners.items()
            if owner.epoch
        ]

    def restore_positions(self, positions: Iterable[ShardPosition]) -> None:
        """Continue from the `list_positions` of a former process."""
        for position in positions:
            owner = self._owners[position.shard]
            owner.recovery_version = position.recovery_version
            owner.epoch, owner.commit_number = position.epoch, position.commit_number

    def has_paused(self) -> bool:
        """Return whether `owners` can still be in their state from before a recent pause."""
        now = time.monotonic()
        return now - self._checked_at > PAUSE_S or now - self._resumed_at < PAUSE_S

    def is_connected(self) -> bool:
        return any(self._connections.values())

    def is_degraded(self) -> bool:
        """Return whether every shard's owner is unreachable, or has found this node's link slow."""
        return all(not self.reaches_owner(owner) or owner.has_slow_link for owner in self.owners)

    def reaches_owner(self, owner: Owner) -> bool:
        """An owner without a store counts only while no scheduler could replace it unnoticed."""
        return owner.connection is not None and (
            owner.has_store or all(map(self._connections.get, self._list_addresses()))
        )

    def has_current_map(self) -> bool:
        """Return whether a scheduler has been heard, and has announced no later slot map."""
        version = self._announced_map_version
        return version is not None and version <= self._slot_maps.current.version

    def send_slot_map(self, slot_map: SlotMap) -> None:
        """Offer `slot_map` to the cell, which stores it unless it has that version already.

        A scheduler without a shard gets it from the cell's own nodes.
        """
        owners = {owner.connection for owner in self.owners if owner.connection}
        for connection in owners or filter(None, self._connections.values()):
            connection.send(slot_map)

    def exchange_slot_map(self) -> None:
        """Ping each scheduler that has answered its last ping. The later map then follows."""
        for connection in filter(None, self._connections.values()):
            if not connection.silent_ticks:
                connection.silent_ticks = 1
                connection.send_urgent(self._build_ping(connection))

    def set_host_summary(self, summary: HostSummary) -> None:
        """Send `summary` to every scheduler, now and with each later ping."""
        self._host_summary = summary
        self.send_pings()

    def send_pings(self) -> None:
        for connection in filter(None, self._connections.values()):
            connection.send_urgent(self._build_ping(connection))
            connection.flush()

    async def run(self) -> None:
        """Run until cancelled. Raises `ConfigError` if the first scheduler rejects this node."""
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._check_connections())
                while True:
                    self._needs_connections.clear()
                    for address in sorted(self._list_addresses() - self._connections.keys()):
                        self._connections[address] = None
                        tasks.create_task(self._hold_connection(address))
                    await asyncio.sleep(RECONNECT_INTERVAL_S)
                    await self._needs_connections.wait()
        except* ConfigError as errors:
            raise errors.exceptions[0] from None

    async def run_remote(self) -> None:
        """Run until cancelled, also while the cell, which is not this node's own, rejects it."""
        while True:
            try:
                await self.run()
            except ConfigError as error:
                logger.error("cannot use cell %d: %s", self._cell, error)
                await asyncio.sleep(1.0)

    def _build_ping(self, connection: rpc.Connection) -> Ping:
        tick_count = self._count_ticks_per_check() * self._count_checks_per_ping()
        version = self._slot_maps.current.version
        ping = Ping(self.role, version, self._host_summary, tick_count * HEARTBEAT_INTERVAL_S)
        if (offset_s := self._clock_offsets_s.get(connection)) is not None:
            ping.echoed_at = time.monotonic() + offset_s
        ping.node_id, ping.listener_id = self.node_id, self.listener_id
        ping.is_gateway, ping.failures = self.is_gateway, list_failures()
        ping.config_status = self.config_status
        if self.role != "remote" and self._check_count >= STARTUP_CHECK_COUNT:
            ping.schedulers = self._list_heard_schedulers()
        ping.positions, ping.is_witness = self.list_positions(), self.is_witness
        return ping

    def _list_heard_schedulers(self) -> dict[str, ConfigStatus]:
        """A scheduler can be connected under another address than its advertised one."""
        return {
            announcement.address or address: announcement.config_status
            for address, connection in self._connections.items()
            if connection and (announcement := self._announcements.get(connection))
        }

    def _count_ticks_per_check(self) -> int:
        return REMOTE_PING_TICKS if self.role == "remote" else 1

    def _count_checks_per_ping(self) -> int:
        cell_count = len(self._slot_maps.current.cells) if self.role == "remote" else 1
        return math.ceil(cell_count / PINGED_CELLS_PER_CHECK)

    async def _check_connections(self) -> None:
        """Send the pings that are due, and close the connections that have not answered theirs."""
        while True:
            tick_count = self._count_ticks_per_check()
            await sleep_aligned(tick_count * HEARTBEAT_INTERVAL_S)
            self._check_count += 1
            previous_at, self._checked_at = self._checked_at, time.monotonic()
            if self._checked_at - previous_at > PAUSE_S:
                self._resumed_at = self._checked_at
            check_count = self._count_checks_per_ping()
            self._checks_until_ping = min(self._checks_until_ping, check_count) - 1
            is_due = self._checks_until_ping <= 0 or self._has_unconfirmed_requests()
            if is_due:
                self._checks_until_ping = check_count
            for connection in filter(None, self._connections.values()):
                if connection.silent_ticks >= MAX_SILENT_TICKS:
                    if self.role == "engine_host":
                        connection.close()
                    else:  # A retransmitted request could follow its own resend.
                        connection.reset()
                elif is_due or connection.silent_ticks:
                    connection.send_urgent(self._build_ping(connection))
                    connection.silent_ticks += tick_count

    def _list_addresses(self) -> set[str]:
        addresses = set(self.announced_addresses)
        if entry := self._slot_maps.current.cells.get(self._cell):
            addresses.update(entry.schedulers)
        if self._cell < len(self._config.cells):
            addresses.update(self._config.cells[self._cell].schedulers)
        return addresses

    async def _hold_connection(self, address: str) -> None:
        try:
            connection = self._connections[address] = await rpc.connect(
                address, self._credentials, FromScheduler, self._receive, self._forget_connection
            )
            self._has_connected = True
            connection.send_urgent(self._build_ping(connection))
            if self.role == "engine_host":
                await self._hold_watch(address, connection)
            await asyncio.wait([connection.closed])
        except rpc.HandshakeError as error:
            if not self._has_connected:
                raise ConfigError(f"scheduler {address} does not match: {error}") from error
            await asyncio.sleep(1.0)
        except OSError:
            if self.role == "remote":
                is_urgent = self._has_unconfirmed_requests()
                tick_count = 1 if is_urgent else self._count_checks_per_ping()
                await asyncio.sleep(tick_count * HEARTBEAT_INTERVAL_S)
        finally:
            self._needs_connections.set()
            if (open_connection := self._connections.pop(address)) is not None:
                open_connection.close()

    async def _hold_watch(self, address: str, connection: rpc.Connection) -> None:
        with suppress(OSError, rpc.HandshakeError):  # The scheduler then waits for the whole lease.
            watch = await rpc.connect(
                address, self._credentials, FromScheduler, lambda *_: None, lambda _: None
            )
            with closing(watch):
                watch.send(WatchConnection(connection.get_client_nonce()))
                await asyncio.wait([connection.closed])

    def _receive(self, connection: rpc.Connection, messages: list[FromScheduler]) -> None:
        for message in messages:
            if type(message) is Announcement:
                self._apply_announcement(connection, message)
            elif type(message) is Probe:
                connection.send(message)
            elif type(message) is SlotMap:
                if find_missed_cell(message, self._slot_maps.current) is None:
                    self._slot_maps.update(message)
                else:
                    connection.send(self._slot_maps.current)  # This stops the recovered cell.
            else:
                if type(message) is Redirect:
                    self._request_slot_map(connection, message.map_version)
                self._on_message(message)  # type: ignore[arg-type]

    def _request_slot_map(self, connection: rpc.Connection, version: int) -> None:
        """Ask only the first scheduler that has `version`. If it fails, a periodic ping asks."""
        if version > max(self._slot_maps.current.version, self._map_request.version):
            self._map_request.version = version
            connection.send_urgent(self._build_ping(connection))

    def _apply_announcement(self, connection: rpc.Connection, announcement: Announcement) -> None:
        self._announcements[connection] = announcement
        self._clock_offsets_s[connection] = announcement.sent_at - time.monotonic()
        if announcement.scheduler_addresses != self.announced_addresses:
            self.announced_addresses = announcement.scheduler_addresses
            self._needs_connections.set()
        self._announced_map_version = announcement.map_version
        if announcement.map_version < self._slot_maps.current.version:
            connection.send(self._slot_maps.current)
        self._request_slot_map(connection, announcement.map_version)
        clock_offset_s = announcement.wall_time - time.monotonic()
        for shard, epoch in announcement.epochs.items():
            owner = self._owners[shard]
            # One scheduler can be connected under two addresses, so an equal epoch keeps the first.
            # A recovered store can repeat epochs, until a ping makes its scheduler raise them.
            is_same = (epoch, announcement.recovery_version) == (
                owner.epoch,
                owner.recovery_version,
            )
            if epoch > owner.epoch or (is_same and owner.connection is None):
                if owner.epoch:  # The former owner's position must precede any resent request.
                    connection.send_urgent(self._build_ping(connection))
                owner.connection, owner.epoch = connection, epoch
                owner.recovery_version = announcement.recovery_version
                owner.commit_number = announcement.commit_numbers.get(shard, 0)
                owner.has_store = announcement.has_store
                owner.record_clock_offset(clock_offset_s, is_new_owner=True)
                self._on_owner_change(shard)
            elif owner.connection is connection:
                owner.record_clock_offset(clock_offset_s, is_new_owner=False)
                owner.commit_number = announcement.commit_numbers.get(shard, 0)
                owner.has_slow_link = announcement.has_slow_link
                owner.has_gateway = announcement.has_gateway
                owner.has_store = announcement.has_store
        for shard, owner in self._owners.items():
            if owner.connection is connection:
                owner.set_available(announcement.has_store and shard in announcement.epochs)
        if announcement.diversion_s:
            self.on_diversion(announcement.diversion_s)

    def _forget_connection(self, connection: rpc.Connection) -> None:
        self._clock_offsets_s.pop(connection, None)
        self._announcements.pop(connection, None)
        for shard, owner in list(self._owners.items()):
            if owner.connection is connection:
                owner.connection = None
                owner.set_available(False)
                self._on_owner_change(shard)
