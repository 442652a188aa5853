"""What is known about a real server when it is enrolled."""

from typing import Literal

import msgspec

from plas.protocol.capabilities import CAPABILITIES
from plas.protocol.cost_model import PS_PER_S
from plas.protocol.engines import EngineSpec

ServerKind = Literal["vllm", "sglang", "llama.cpp", "generic"]

MAX_CONTEXT_TOKENS, MAX_CACHE_TOKENS, MAX_SLOT_COUNT = 1 << 30, 1 << 40, 1 << 20
MIN_TIMING_S, MAX_TIMING_S = 1e-9, 1e3


class ServerSettings(msgspec.Struct, frozen=True):
    """The operator's options. A value that is None is taken from the server."""

    url: str
    kind: ServerKind | None = None
    api_key: str | None = None
    concurrency: int | None = None
    cache_tokens: int | None = None


class ServerInfo(msgspec.Struct, kw_only=True):
    """The result of discovery. A value that is None is unknown."""

    kind: ServerKind
    model: str
    url: str = ""
    response_model: str = ""
    """The name in the response to a test request, if there was one. It can be an alias."""
    variants: dict[str, str] = {}
    """For each further name that the server serves now, the `model` of a request for it."""
    can_add_variants: bool = True
    """False if the server is known to have been started without support for adapters."""
    evicted_variants: set[str] = set()
    """The values of `variants` that SGLang no longer lists, and reloads at their next request."""
    max_adapter_count: float | None = None
    """Beyond this many loaded adapters, SGLang evicts one."""
    missing_capabilities: dict[str, str] = {}
    """That of `EngineSpec`."""
    are_tools_tested: bool = False
    context_tokens: int | None = None
    default_max_tokens: int | None = None
    """The `--n-predict` of llama.cpp, which a request's `max_tokens` overrides."""
    cache_tokens: int | None = None
    max_num_seqs: int | None = None
    prefill_token_s: float | None = None
    step_s: float | None = None
    """The server's own timing of a prompt token and of a decode step, in wall seconds."""
    priority_sign: int = 0
    """A request's `priority` is its rank times this. With 0, requests have no priority."""
    accepts_cache_salt: bool = True
    needs_tenant_marker: bool = False
    """`cache_salt` has no verified effect, so only different prompts separate tenants' caches."""
    is_cache_salt_untested: bool = False
    renders_inline_system: bool = False
    """The chat template is known to render a system message at any position."""
    disabled_thinking_effort: str | None = None
    """The `reasoning_effort` that the server's Messages route sets if `thinking` is disabled."""
    rejects_images: bool = False
    """SGLang reports that its model takes only text."""
    kv_event_endpoint: str | None = None
    warnings: list[str] = []
    """Each names an option that the server lacks, and the consequence."""

    def record_missing_capability(self, capability: str, warning: str) -> None:
        """A server without a chat template lacks every capability."""
        names = CAPABILITIES[CAPABILITIES.index(capability) :]
        self.missing_capabilities = dict.fromkeys(names, f"server {self.url} {warning}")
        self.warnings.append(warning)

    def discard_invalid_values(self) -> None:
        """Take a number beyond its range for unknown. Some models state 1e30 for no limit."""
        for name, low, high in (
            ("context_tokens", 1, MAX_CONTEXT_TOKENS),
            ("default_max_tokens", 1, MAX_CONTEXT_TOKENS),
            ("cache_tokens", 1, MAX_CACHE_TOKENS),
            ("max_num_seqs", 1, MAX_SLOT_COUNT),
            ("prefill_token_s", MIN_TIMING_S, MAX_TIMING_S),
            ("step_s", MIN_TIMING_S, MAX_TIMING_S),
        ):
            if (value := getattr(self, name)) is not None and not low <= value <= high:
                setattr(self, name, None)

    def build_spec(self, default_spec: EngineSpec) -> EngineSpec:
        """Return the engine's first specification, with unknown values from `default_spec`."""
        spec = msgspec.structs.replace(
            default_spec,
            cache_tokens=self.cache_tokens or default_spec.cache_tokens,
            max_num_seqs=self.max_num_seqs or default_spec.max_num_seqs,
            model=self.model,
            variants=tuple(self.variants),
            can_add_variants=self.can_add_variants,
            missing_capabilities=self.missing_capabilities,
            context_tokens=self.context_tokens,
            host_tier=None,
            is_server=True,
            can_preempt=False,
            confidence=0.0,
        )
        if self.prefill_token_s and self.step_s:
            spec.speed = spec.cost_model.prefill_token_ps / PS_PER_S / self.prefill_token_s
            spec.cost_model = msgspec.structs.replace(
                spec.cost_model, step_overhead_s=self.step_s * spec.speed
            )
        return spec
