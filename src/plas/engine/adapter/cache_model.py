"""Which contexts a server has cached: by its KV events, or else by a model of LRU eviction.

The model holds the device's contexts, and `TierLearner` predicts which others the server loads.
"""

import math
import statistics
from collections import OrderedDict
from typing import NamedTuple

import msgspec
from xxhash import xxh3_128_hexdigest

from plas.engine.adapter.kv_events import (
    HOST_MEDIUM,
    AllBlocksCleared,
    BlockStored,
    BlockTracker,
    KvEvent,
)
from plas.engine.adapter.tier_learner import Lookup, TierLearner
from plas.engine.simulated.prefix_cache import EVICT_FIRST, Node, Owner, PrefixCache
from plas.protocol.engines import Dispatch, EngineStatus
from plas.protocol.segments import count_tokens

MAX_SESSION_COUNT = 4096
"""Events follow their request closely, so only the latest sessions are mapped to programs."""
TOKEN_RATIO_WINDOW_TOKENS = 200_000
"""The ratio of token counts is a moving average over about this many prompt tokens."""
MAX_RATIO_TENANT_COUNT = 16
OUTPUT_RESOLUTION = 0.005
"""The open requests' outputs are reported in multiples of this share of the cache."""


def build_session_id(tenant: str, program_id: str) -> str:
    """Return the opaque name by which a server knows a program."""
    return xxh3_128_hexdigest(msgspec.msgpack.encode((tenant, program_id)))


class PromptMatch(NamedTuple):
    """Estimates of the server's counts for a request that is sent now."""

    prompt_tokens: int
    cached_tokens: int
    """Those on the device, and those that the server is expected to load."""
    pinned_tokens: int
    """Those that open requests use."""
    lookup: Lookup | None


class CacheModel:
    """Counts tokens as prompt segments do, and converts the server's counts by `token_ratio`."""

    def __init__(self, cache_tokens: int) -> None:
        self.token_ratio = 1.0
        """The server's count of prompt tokens over that of the segments.

        It is the median of the latest tenants' ratios, so that one tenant's prompts cannot set it.
        """
        self.output_tokens = 0
        """Those of the open requests, which the caller counts."""
        self.tiers = TierLearner()
        self._ratios_by_tenant: dict[str, float] = {}
        self._blocks = BlockTracker()
        self._cache_tokens = cache_tokens
        self._cache = PrefixCache()
        self._context_tokens = 0
        self._owners_by_session: OrderedDict[str | None, Owner] = OrderedDict()
        self._evicted: dict[Owner, None] = {}

    def open_session(self, dispatch: Dispatch) -> str:
        """Return the session ID of the call's program, and expect events that name it."""
        sessions = self._owners_by_session
        session_id = build_session_id(dispatch.tenant, dispatch.program_id)
        sessions[session_id] = sessions.pop(session_id, (dispatch.tenant, dispatch.program_id))
        if len(sessions) > MAX_SESSION_COUNT:
            sessions.popitem(last=False)
        return session_id

    def match_prompt(self, dispatch: Dispatch, now: float) -> PromptMatch:
        device_tokens, pinned_tokens = self._cache.match_prefix(dispatch.prompt)
        ratio, lookup = self.token_ratio, None
        prompt_tokens = math.ceil(ratio * dispatch.prompt_tokens) or 1
        cached_tokens = int(ratio * device_tokens)
        # What an open request has pinned, it loads or computes for this one too.
        if dispatch.stored.token_count > pinned_tokens:
            start_tokens = int(ratio * max(device_tokens, pinned_tokens))
            end_tokens = min(int(ratio * dispatch.stored.token_count), prompt_tokens - 1)
            lookup = self.tiers.plan_lookup(dispatch.stored, start_tokens, end_tokens, now)
        if lookup is not None:
            cached_tokens = lookup.start_tokens + lookup.loaded_tokens
        elif self.tiers.estimate.has_local_tier:
            stored_tokens = max(pinned_tokens, dispatch.stored.token_count)
            cached_tokens = max(cached_tokens, int(ratio * stored_tokens))
        return PromptMatch(prompt_tokens, cached_tokens, int(ratio * pinned_tokens), lookup)

    def count_pinned_tokens(self) -> int:
        """Return the server's count of the cache tokens that open requests use."""
        return int(self._cache.pinned_tokens * self.token_ratio)

    def pin_prompt(self, dispatch: Dispatch) -> Node:
        """Reserve the prompt of a request that is being sent."""
        owner = (dispatch.tenant, dispatch.program_id)
        node = self._cache.pin(dispatch.prompt, dispatch.prompt_tokens, owner)
        self._context_tokens += dispatch.prompt_tokens
        self._evicted.pop(owner, None)
        self._evict_excess(int((self._cache_tokens - self.output_tokens) / self.token_ratio))
        return node

    def record_prefill(self, node: Node) -> None:
        self._cache.fill(node, node.end_tokens)

    def record_prompt_tokens(self, dispatch: Dispatch, server_tokens: int) -> None:
        if server_tokens <= 0:
            return
        ratios = self._ratios_by_tenant
        ratio = ratios.pop(dispatch.tenant, self.token_ratio)
        excess_tokens = server_tokens - ratio * dispatch.prompt_tokens
        ratio += excess_tokens / (TOKEN_RATIO_WINDOW_TOKENS + dispatch.prompt_tokens)
        ratios[dispatch.tenant] = ratio
        if len(ratios) > MAX_RATIO_TENANT_COUNT:
            del ratios[next(iter(ratios))]
        medians = statistics.median_low(ratios.values()), statistics.median_high(ratios.values())
        self.token_ratio = min(medians, key=lambda median: max(median, 1 / median))

    def unpin_prompt(self, dispatch: Dispatch, node: Node, output: bytes, now: float) -> None:
        """End a request. `output` is the segment of a complete output, or empty."""
        if output:
            owner = (dispatch.tenant, dispatch.program_id)
            node = self._cache.append_output(node, output, count_tokens(output), owner)
        self._cache.unpin(node, now)
        self._context_tokens -= dispatch.prompt_tokens

    def apply_events(self, events: list[KvEvent]) -> None:
        for event in events:
            if isinstance(event, BlockStored):
                self._blocks.store_blocks(event, self._owners_by_session.get(event.session_id))
            elif isinstance(event, AllBlocksCleared):
                self._record_evictions(self._blocks.clear_device())
                self._evict_excess(0)
            else:
                owners = self._blocks.remove_blocks(event)
                self._record_evictions(owners)
                for owner in owners:
                    if event.medium != HOST_MEDIUM:
                        self._cache.set_eviction_key(owner, EVICT_FIRST)

    def reset_events(self) -> None:
        """Handle a loss of events: the LRU model decides for a program until its next event."""
        self._blocks = BlockTracker()

    def has_evictions(self) -> bool:
        return bool(self._evicted)

    def fill_status(self, status: EngineStatus) -> None:
        """Set the fields of `status` that describe the cache. Each eviction is reported once."""
        status.used_cache_tokens = self.count_pinned_tokens()
        if self._context_tokens:
            status.unshared_ratio = status.used_cache_tokens / self._context_tokens
        # A prediction can exceed the cache. Rounding keeps most tokens from changing the status.
        output_tokens = min(self.output_tokens, self._cache_tokens - status.used_cache_tokens - 1)
        unit_tokens = math.ceil(OUTPUT_RESOLUTION * self._cache_tokens)
        status.output_tokens = max(output_tokens, 0) // unit_tokens * unit_tokens
        status.used_cache_tokens += status.output_tokens
        if self._evicted:
            status.evicted_programs, self._evicted = list(self._evicted), {}

    def _evict_excess(self, capacity_tokens: int) -> None:
        self._record_evictions(self._cache.evict(self._cache.used_tokens - capacity_tokens))

    def _record_evictions(self, owners: list[Owner]) -> None:
        """Record those of `owners` for which no event shows a context in any medium."""
        if self.tiers.estimate.has_local_tier and not self._blocks.has_host_events():
            return  # The tier keeps what the device evicts, and nothing shows for how long.
        for owner in owners:
            if not self._blocks.has_context(owner):
                self._evicted[owner] = None
