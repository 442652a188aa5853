"""Settings that the scheduler and engine cores share."""

from typing import Annotated, Literal

import msgspec

PositiveInt = Annotated[int, msgspec.Meta(gt=0)]
PositiveFloat = Annotated[float, msgspec.Meta(gt=0, le=1e15)]
"""TOML has `inf`, and a duration must convert to a 64-bit integer."""
ServiceClass = Literal["interactive", "batch"]


class Settings(msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    """A table of the configuration file."""


class PolicySettings(Settings, frozen=True):
    """Durations are in model seconds."""

    name: str = "plas"
    promotion_threshold_s: PositiveFloat = 450.0
    progress_bound_s: PositiveFloat | None = None
    grant_us: PositiveInt = 250_000
    idle_timeout_s: PositiveFloat = 1000.0
    """A program with no open call for this long leaves scheduler memory."""
    parameters: dict[str, float | str] = {}
    """Overrides of the named policy's own parameters."""

    def get_progress_bound_s(self) -> float:
        return self.progress_bound_s or 2 * self.promotion_threshold_s

    def get_drain_time_s(self) -> float:
        """Return the time in which engines must serve all promoted calls.

        That is before the bound, and before the same calls are promoted again.
        """
        threshold_s = self.promotion_threshold_s
        return min(threshold_s, self.get_progress_bound_s() - threshold_s)


class Limits(Settings, frozen=True):
    context_tokens: PositiveInt = 262_144
    default_max_tokens: PositiveInt | None = None
    """The output limit of a request that sets none. If None, only the context limits it."""
    body_bytes: PositiveInt = 32 * 1024 * 1024
    dependencies_per_call: PositiveInt = 256
    pending_calls_per_program: PositiveInt = 1024
    concurrent_calls_per_program: PositiveInt = 64
    """Further runnable calls of the program wait for one of these to end."""
    live_programs_per_engine: PositiveInt = 400
    """Above this many programs in memory, idle ones leave it, least recently used first."""
    active_programs_per_engine: PositiveInt = 640
    """The slots for programs with an open call, which set the proved progress bound. A program
    takes one, or several for a context above 36,000 tokens."""
    prompt_cache_bytes: PositiveInt = 2 << 30
    """Of the prompts that each scheduler and each engine host keeps for real servers."""


class TenantSettings(Settings, frozen=True):
    """A tenant's share and limits. The limits apply to each model, and reject new programs only."""

    weight: PositiveFloat = 1.0
    """In an overload, tenants get service in proportion to their weights."""
    concurrent_programs: PositiveInt | None = None
    tokens_per_minute: PositiveInt | None = None
    """Counts prompt and output tokens."""
    service_class: ServiceClass = "interactive"
    """The highest class of its new programs. A request can only select a lower one."""


# Failure detectors, in wall seconds. A host suspends its engines before the owner retries their
# calls, because each of the host's timeouts is shorter than the owner's.
HEARTBEAT_INTERVAL_S = 0.25
HOST_LEASE_S = 3.5
HOST_TIMEOUT_S = 4.0
DISCONNECTED_HOST_LEASE_S = 1.0
DISCONNECTED_HOST_TIMEOUT_S = 1.5
STARTED_STREAM_TIMEOUT_S = 30.0
"""A stream with output waits this long for a silent server, since a retry breaks it. After a
partition of 20 s, TCP resumes the server's response at about 27 s."""
STREAM_HOST_TIMEOUT_S = 24.0
"""The same for a silent host, which reconnects within about 1 s of the partition's end."""
