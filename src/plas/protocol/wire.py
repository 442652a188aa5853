"""What a scheduler's socket carries."""

from typing import Literal

import msgspec

from plas.protocol.balancing import BalancerReply, LoadReport
from plas.protocol.base import Message
from plas.protocol.calls import AnyReply, ProgramRequest
from plas.protocol.frames import CommandFrame, Hello, ReportFrame
from plas.protocol.moves import ResizeRequest
from plas.protocol.slots import SlotMap
from plas.protocol.statistics import ConfigStatus, FailureSummary, GetStats
from plas.protocol.usage import GetUsage, GetUsageHistory, MergeUsage

PeerRole = Literal["gateway", "engine_host", "remote", "scheduler"]
"""A `remote` peer is a gateway of another cell, or a command. A `scheduler` sends `LoadReport`."""


class HostSummary(msgspec.Struct, array_like=True, gc=False):
    name: str
    incarnation: int
    engine_count: int
    """The engines that the host should have, which is 0 once it drains in order to stop."""
    missing_server_urls: list[str] = []
    """Of those engines whose server does not serve."""
    is_replaceable: bool = False
    """Its servers are discovered, and pass to other hosts, so its loss leaves none missing."""
    is_spare: bool = False
    """It has no engines because other hosts serve its servers, and it does not drain."""


class ServerClaim(Message):
    """The servers that a host has discovered. It repeats this to one scheduler of the fleet."""

    host: str
    urls: list[str]
    serving_urls: list[str]
    """Those that take calls through this host."""
    is_stopping: bool = False


class ServerAssignment(Message):
    """Answers a `ServerClaim`."""

    urls: list[str]
    """The host enrols these servers, and drains all others."""
    is_spare: bool
    """Whether other hosts serve, and none of the servers is meant for this one."""


class ShardPosition(msgspec.Struct, array_like=True, gc=False):
    """A state that a shard's store has acknowledged. Only `plas recover` undoes it."""

    shard: int
    recovery_version: int
    """That of the store's `Membership`."""
    epoch: int
    commit_number: int


class Ping(Message):
    """Tells a scheduler that the connection is alive."""

    role: PeerRole = "gateway"
    map_version: int = 0
    """The scheduler answers with its `SlotMap` if that is later."""
    host: HostSummary | None = None
    interval_s: float = 0.0
    """The longest time until the next ping, if that exceeds `HEARTBEAT_INTERVAL_S`."""
    echoed_at: float | None = None
    """`sent_at` of the last `Announcement`, plus the time since its arrival. The scheduler's clock
    exceeds this by one round trip when the ping arrives."""
    positions: list[ShardPosition] = []
    """The last one that each shard's owner has announced."""
    node_id: int = 0
    """Equal on the connections of one node, which can know a scheduler under two addresses."""
    listener_id: str = ""
    """Equal for gateways that share all their ports. Empty for a node that shares none."""
    is_gateway: bool = False
    """Commands and starting schedulers have the role `remote` too, but serve no client."""
    failures: list[FailureSummary] = []
    config_status: ConfigStatus = ConfigStatus()
    schedulers: dict[str, ConfigStatus] | None = None
    """By advertised address, the schedulers that this node hears, which do not hear each other.
    None if it is not known yet, or the cell is not the node's own."""
    is_witness: bool = False
    """The sender is a scheduler of another cell, which keeps `positions` across its restarts."""


class WatchConnection(Message):
    """The only message of a connection that an engine host closes together with its main one.

    The exit of a process resets a connection with unread data, as a firewall does. This idle one
    ends in order, which proves that the host no longer relies on the main connection's leases.
    """

    client_nonce: bytes
    """That of the main connection."""


class Probe(Message):
    """A gateway returns this to its scheduler at once, behind all of its earlier messages."""

    number: int


class Announcement(Message):
    """Sent when a scheduler's shards change, and periodically or in reply to a remote `Ping`."""

    epochs: dict[int, int]
    """By the index of each shard that it serves."""
    scheduler_addresses: list[str]
    """The live schedulers of its cell."""
    map_version: int = 0
    sent_at: float = 0.0
    """In wall seconds on the scheduler's monotonic clock."""
    has_slow_link: bool = False
    """Whether the receiver's round trip is far above that of another node with its role."""
    has_store: bool = True
    """Whether the store has answered within the sender's lease. If not, it can have a successor."""
    recovery_version: int = 0
    commit_numbers: dict[int, int] = {}
    """By shard. Like `recovery_version`, each is a part of a `ShardPosition`."""
    has_gateway: bool = True
    """Whether a gateway of the sender's own cell is connected."""
    wall_time: float = 0.0
    """The clock of its shards, in wall seconds."""
    diversion_s: float = 0.0
    """For this many more wall seconds, gateways must search for its shards' diverted programs."""
    address: str = ""
    """The sender's own one among `scheduler_addresses`."""
    config_status: ConfigStatus = ConfigStatus()


ShardRequest = ProgramRequest | GetStats | GetUsage | GetUsageHistory | MergeUsage | ResizeRequest
HostMessage = Hello | ReportFrame | WatchConnection | ServerClaim
ToScheduler = ShardRequest | HostMessage | Ping | SlotMap | LoadReport | Probe
FromScheduler = (
    AnyReply | CommandFrame | Announcement | SlotMap | BalancerReply | ServerAssignment | Probe
)
