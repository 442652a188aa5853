"""The link between a shard's owner and an engine host.

The owner attaches a host's engines under a generation, which rises with every attachment and
takeover. Within a generation both directions carry numbered frames: a repeated frame is dropped,
and a missing one ends the generation. Each generation starts with a `Snapshot`.
"""

import msgspec

from plas.protocol.base import Message
from plas.protocol.engines import HostCommand, HostReport


class Hello(Message):
    """Ask the shard's owner for a generation above `generation`."""

    shard: int
    host: str
    incarnation: int
    """Random per start of the host process."""
    generation: int


class PoolClaim(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """What a shard tells the hosts about one model."""

    slot_count: float = 0.0
    """Its slots of active programs, over its engines. It sets `EngineShare.fraction`."""
    fleet_engine_count: int = 0
    """The model's engines that can serve, as far as the shard knows."""
    batch_slot_count: float = 0.0
    """The part of `slot_count` that batch programs hold."""


class CommandFrame(Message):
    """Frame 0 of a generation attaches the host. An empty frame is a heartbeat."""

    shard: int
    incarnation: int
    generation: int
    number: int
    echoed_sent_at: float | None
    """`sent_at` of the last frame that the owner received. The host's lease counts from it."""
    commands: list[HostCommand]
    pools: dict[str, PoolClaim] | None = None
    """By model. Only heartbeats have it."""


class ReportFrame(Message):
    shard: int
    host: str
    generation: int
    number: int
    sent_at: float
    """On the host's own clock."""
    reports: list[HostReport]
