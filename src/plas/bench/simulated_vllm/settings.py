"""The settings that reach the simulated worker through vLLM's `--additional-config`."""

import msgspec

from plas.protocol.cost_model import ENGINE_PRESETS, HostTier

HEAD_SIZE = 8
TOKEN_BYTES = 4 * HEAD_SIZE
"""What vLLM stores for a token: a key and a value of one head, in half precision."""


class WorkerSettings(msgspec.Struct, frozen=True):
    cache_tokens: int = ENGINE_PRESETS["small-cache"]
    time_scale: float = 1.0
    host_tier: HostTier | None = None
