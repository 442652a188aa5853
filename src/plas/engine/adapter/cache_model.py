"""Which contexts a server has cached: by its KV events, or else by a model of LRU eviction."""

import msgspec
from xxhash import xxh3_128_hexdigest

from plas.engine.adapter.kv_events import (
    DEVICE_MEDIA,
    HOST_MEDIUM,
    AllBlocksCleared,
    BlockStored,
    BlockTracker,
    KvEvent,
)
from plas.engine.simulated.prefix_cache import EVICT_FIRST, Node, Owner, PrefixCache
from plas.protocol.engines import Dispatch, EngineStatus
from plas.protocol.segments import count_tokens

MAX_SESSION_COUNT = 4096
"""Events follow their request closely, so only the latest sessions are mapped to programs."""
TOKEN_RATIO_WINDOW_TOKENS = 200_000
"""The ratio of token counts is a moving average over about this many prompt tokens."""


def build_session_id(tenant: str, program_id: str) -> str:
    """Return the opaque name by which a server knows a program."""
    return xxh3_128_hexdigest(msgspec.msgpack.encode((tenant, program_id)))


class CacheModel:
    """Counts tokens as prompt segments do, and converts the server's counts by `token_ratio`."""

    def __init__(self, cache_tokens: int) -> None:
        self.token_ratio = 1.0
        """The server's count of prompt tokens over that of the segments."""
        self.blocks = BlockTracker()
        self._cache_tokens = cache_tokens
        self._cache = PrefixCache()
        self._context_tokens = 0
        self._owners_by_session: dict[str | None, Owner] = {}
        self._evicted: dict[Owner, None] = {}
        self._host_evicted: list[Owner] = []

    def open_session(self, dispatch: Dispatch) -> str:
        """Return the session ID of the call's program, and expect events that name it."""
        sessions = self._owners_by_session
        session_id = build_session_id(dispatch.tenant, dispatch.program_id)
        sessions[session_id] = sessions.pop(session_id, (dispatch.tenant, dispatch.program_id))
        if len(sessions) > MAX_SESSION_COUNT:
            del sessions[next(iter(sessions))]
        return session_id

    def match_prefix(self, dispatch: Dispatch) -> tuple[int, int]:
        """Return how many leading tokens of the prompt are cached, and how many are in use."""
        return self._cache.match_prefix(dispatch.prompt)

    def count_pinned_tokens(self) -> int:
        """Return the server's count of the cache tokens that open requests use."""
        return int(self._cache.pinned_tokens * self.token_ratio)

    def pin_prompt(self, dispatch: Dispatch) -> Node:
        """Reserve the prompt of a request that is being sent."""
        owner = (dispatch.tenant, dispatch.program_id)
        node = self._cache.pin(dispatch.prompt, dispatch.prompt_tokens, owner)
        self._context_tokens += dispatch.prompt_tokens
        self._evicted.pop(owner, None)
        self._evict_excess(int(self._cache_tokens / self.token_ratio))
        return node

    def record_prefill(self, node: Node) -> None:
        self._cache.fill(node, node.end_tokens)

    def record_prompt_tokens(self, dispatch: Dispatch, server_tokens: int) -> None:
        excess_tokens = server_tokens - self.token_ratio * dispatch.prompt_tokens
        if server_tokens > 0:
            self.token_ratio += excess_tokens / (TOKEN_RATIO_WINDOW_TOKENS + dispatch.prompt_tokens)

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
                self.blocks.store_blocks(event, self._owners_by_session.get(event.session_id))
            elif isinstance(event, AllBlocksCleared):
                self._evicted |= dict.fromkeys(self.blocks.clear_device())
                self._evict_excess(0)
            elif event.medium in DEVICE_MEDIA:
                for owner in self.blocks.remove_device_blocks(event):
                    self._evicted[owner] = None
                    self._cache.set_eviction_key(owner, EVICT_FIRST)
            elif event.medium == HOST_MEDIUM:
                self._host_evicted += self.blocks.remove_host_blocks(event)

    def reset_events(self) -> None:
        """Handle a loss of events: the LRU model decides for a program until its next event."""
        self._host_evicted += self.blocks.host.by_owner
        self.blocks = BlockTracker()

    def has_evictions(self) -> bool:
        return bool(self._evicted or self._host_evicted)

    def fill_status(self, status: EngineStatus) -> None:
        """Set the fields of `status` that describe the cache. Each eviction is reported once."""
        status.used_cache_tokens = self.count_pinned_tokens()
        if self._context_tokens:
            status.unshared_ratio = status.used_cache_tokens / self._context_tokens
        if self.has_evictions():
            host_blocks = self.blocks.host.by_owner
            status.evicted_programs = list(self._evicted)
            status.offloaded_programs = [owner for owner in self._evicted if owner in host_blocks]
            status.host_evicted_programs = self._host_evicted
            self._evicted, self._host_evicted = {}, []

    def _evict_excess(self, capacity_tokens: int) -> None:
        for owner in self._cache.evict(self._cache.used_tokens - capacity_tokens):
            if owner not in self.blocks.device.by_owner:
                self._evicted[owner] = None
