"""The parameters of `plas`. docs/scheduling.md describes them."""

from typing import Annotated

import msgspec

from plas.protocol.settings import PositiveFloat

Slowdown = Annotated[float, msgspec.Meta(gt=1)]


class PlasParameters(msgspec.Struct, frozen=True):
    """Watermarks are shares of an engine's cache."""

    slowdown_target: Slowdown = 2.43
    """The slowdown at which engines hold programs with little attained service."""
    overload_slowdown_target: Slowdown = 2.85
    """The value to which `slowdown_target` rises with the backlog."""
    foreground_share: Annotated[float, msgspec.Meta(gt=0, le=1)] = 0.38
    """At least this share of all service goes to programs that are held at `slowdown_target`."""
    restore_watermark: PositiveFloat = 0.66
    """A background call with no cached context binds only to an engine below this."""
    pause_watermark: PositiveFloat = 0.84
    """Above this, cached calls wait in the shard's queue, those with small contexts first."""
    idle_grace_s: Annotated[float, msgspec.Meta(ge=0)] = 10.0
    """A context counts towards its engine's load for this long after its call."""
    max_queue_load: PositiveFloat = 0.34
    """New programs are rejected once the backlog takes this share of the engines' spare time."""

    def compute_slowdown_target(self, relaxation: float) -> float:
        target_range = max(self.overload_slowdown_target - self.slowdown_target, 0)
        return self.slowdown_target + relaxation * target_range


TIERED_DEFAULTS: dict[str, float | str] = {
    "slowdown_target": 1.87,
    "overload_slowdown_target": 2.8,
    "restore_watermark": 0.9,
    "pause_watermark": 0.95,
    "idle_grace_s": 0.0,
    "max_queue_load": 0.6,
}
"""The defaults if all engines have a host tier, with which a deferred call needs no recompute."""

STORE_DEFAULTS: dict[str, float | str] = TIERED_DEFAULTS | {
    "slowdown_target": 2.43,
    "overload_slowdown_target": 2.6,
    "foreground_share": 0.96,
    "restore_watermark": 0.94,
    "pause_watermark": 0.98,
}
"""The defaults while the servers load contexts from their own tiers or from a shared store."""

REMOVED_PARAMETERS = {
    "young_call_count": "delete it, and set foreground_share to protect more or fewer programs",
    "young_service_ratio": "delete it, and set foreground_share to protect more or fewer programs",
    "min_slowdown_target": "delete it, and set slowdown_target instead",
    "fair_share_range": "delete it, and give tenants a weight instead",
} | dict.fromkeys(
    (
        "affinity_horizon_steps",
        "max_debt_s",
        "pause_range",
        "promoted_chunk_tokens",
        "reserve_share",
        "young_retention_s",
        "young_watermark",
    ),
    "delete it from the configuration and the command line",
)
"""The upgrade step for each parameter of version 0.1 that no longer exists."""
