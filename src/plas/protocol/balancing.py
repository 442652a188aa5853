"""Messages between each scheduler and the balancer, which assigns engines to shards.

All of it is soft state. A lost, repeated or outdated message can only delay a balance.
"""

import msgspec

from plas.protocol.base import Message
from plas.protocol.slots import ShardAddress

ANY_MODEL = ""
"""The key of an empty `PoolReport` that accepts every model, because none has a name yet."""


class AttachedEngine(msgspec.Struct, array_like=True, gc=False):
    name: str
    host: str
    cell: int
    """That of its host."""
    speed: float | None
    """None for a real server that has not been measured."""
    context_tokens: int
    is_server: bool = False
    is_borrowed: bool = False
    variants: tuple[str, ...] = ()
    is_context_assumed: bool = False
    """The server states no context length, so it can be shorter than `context_tokens`."""
    missing_capabilities: tuple[str, ...] = ()
    can_add_variants: bool = False


class PoolReport(msgspec.Struct, array_like=True, gc=False):
    engines: list[AttachedEngine] = []
    """Those that can serve now."""
    demands: dict[int, float] = {}
    """For each context length of `engines`: how many engines the queued and running calls that need
    at least that length would fill. The shortest length has the key 0, and counts all calls."""
    variant_needs: dict[str, int] = {}
    """For each variant with recent calls, the number of engines that these would fill."""
    former_variants: dict[str, float] = {}
    """For each variant that no engine lists any more, the model seconds that its calls may wait."""
    batch_demand: float = 0.0
    """How many engines the batch calls would fill. `demands` omits them."""
    lacks_slots: bool = False
    """Whether the interactive calls outnumber the shard's part of its engines' slots."""


class ShardReport(msgspec.Struct, array_like=True, gc=False):
    shard: ShardAddress
    pools: dict[str, PoolReport]
    """By model."""


class LoadReport(Message):
    """A scheduler sends this periodically, and the balancer answers with a `BalancerReply`."""

    shards: list[ShardReport]


class Order(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """A change that the owner of `shard`, which has the engine, passes to the engine's host."""

    shard: ShardAddress
    engine_name: str
    target: ShardAddress | None = None
    """The shard to attach the engine to, or None to detach it from `shard`."""
    is_primary: bool = False


class ModelSummary(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """The engines of one model that can serve now, in the whole fleet."""

    engine_count: int = 0
    context_tokens: int = 0
    """The longest of their contexts."""
    has_servers: bool = False
    variants: dict[str, int] = {}
    """For each variant that they list, the longest context among the engines that do."""
    former_variants: dict[str, float] = {}
    """Those of all `PoolReport`s, which a shard that a resize has added cannot know otherwise."""
    capabilities: dict[str, int] = {}
    """For each capability that they have, the longest context among the engines that do."""
    can_add_variants: bool = False
    """Whether that holds for any of them."""


class BalancerReply(Message):
    models: dict[str, ModelSummary]
    orders: list[Order]
