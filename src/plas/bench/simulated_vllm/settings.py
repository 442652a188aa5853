"""The settings that reach the simulated worker through vLLM's `--additional-config`."""

import msgspec

from plas.protocol.cost_model import ENGINE_PRESETS


class WorkerSettings(msgspec.Struct, frozen=True):
    cache_tokens: int = ENGINE_PRESETS["small-cache"]
    time_scale: float = 1.0
