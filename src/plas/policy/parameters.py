"""The parameters of `plas` in the scheduler. journal/scheduling.md has the measurements."""

from typing import Annotated

import msgspec

from plas.protocol.settings import PositiveFloat

NonNegativeFloat = Annotated[float, msgspec.Meta(ge=0)]
Slowdown = Annotated[float, msgspec.Meta(gt=1)]


class PlasParameters(msgspec.Struct, frozen=True):
    """Watermarks are shares of an engine's cache or batch, whichever is fuller."""

    young_call_count: Annotated[int, msgspec.Meta(ge=0)] = 20
    """A program is young until more than this many of its calls have become runnable."""
    young_service_ratio: PositiveFloat = 2.5
    """It is also old once it has attained this multiple of that many average calls' service."""

    min_slowdown_target: Slowdown = 2.2
    """The slowdown at which engines hold young programs while the cache has room."""
    slowdown_target: Slowdown = 2.38
    """The same while the cache is full, so that deferred work loses its context."""
    overload_slowdown_target: Slowdown = 6.0
    """The same in an overload, where throughput matters most."""

    restore_watermark: PositiveFloat = 0.62
    """An old program's call with no cached context binds only to an engine below this."""
    young_watermark: PositiveFloat = 0.75
    """The same for a young program's call, counting only the load of young programs."""
    pause_watermark: PositiveFloat = 0.82
    """Above this, cached calls wait in the shard's queue, those with small contexts first."""
    pause_range: PositiveFloat = 0.14
    """How far above `pause_watermark` a context of average size is paused."""
    idle_grace_s: NonNegativeFloat = 10.0
    """A context counts towards its engine's load for this long after its call."""
    affinity_horizon_steps: NonNegativeFloat = 100.0
    """A call without a parent follows its prefix unless this many faster steps repay it."""

    max_queue_load: PositiveFloat = 0.35
    """Refuse every new program once the projected queue load reaches this."""
    fair_share_range: Annotated[float, msgspec.Meta(ge=0, lt=1)] = 0.87
    """A tenant far above its fair share is refused this much below the limits."""
