"""Which engines have recently seen a long prefix, whatever program sent it.

A client that starts a program per user request continues the same conversation in the next one.
"""

import math
from bisect import bisect_left
from collections import OrderedDict
from itertools import accumulate
from typing import NamedTuple

from xxhash import xxh3_64_intdigest, xxh3_128_intdigest

from plas.policy.engines import CANDIDATE_COUNT, EngineLoad, EnginePool
from plas.protocol.segments import SEGMENT_BYTES, list_token_counts

MIN_PREFIX_TOKENS = 4096
"""A shorter prefix is too cheap to influence placement."""
PREFIX_GROWTH = 1.25
"""A prompt is indexed at a few message boundaries, each at least this much deeper than the last."""
LAST_MESSAGE_COUNT = 8
"""It is also indexed after each of its last messages, where a later prompt most often diverges."""
PART_GROWTH = 1.05
"""Contexts that share a prefix share its parts, except for at most 5% of it."""
ENTRIES_PER_ENGINE = 2048
MAX_CACHED_PROMPT_COUNT = 1024


class Copy(NamedTuple):
    """The start of a prompt that an engine has received. It can have evicted it since."""

    token_count: int
    used_at: float
    """While its first prefill runs, this is the expected end, before which no store has it."""


Copies = dict[EngineLoad, Copy]


def _list_prefixes(prompt: bytes) -> list[tuple[int, int]]:
    """Return the hash and the tokens of each indexed prefix, shortest first."""
    totals = list(accumulate(list_token_counts(prompt)))
    prefixes, view = [], memoryview(prompt)
    first_of_last = len(totals) - LAST_MESSAGE_COUNT
    index = bisect_left(totals, MIN_PREFIX_TOKENS)
    while index < len(totals):
        prefixes.append((xxh3_64_intdigest(view[: (index + 1) * SEGMENT_BYTES]), totals[index]))
        deeper_index = bisect_left(totals, totals[index] * PREFIX_GROWTH)
        index = min(deeper_index, max(index + 1, first_of_last))
    return prefixes


def list_prefix_parts(prompt: bytes) -> list[tuple[int, int, int]]:
    """Divide `prompt` at points that depend only on what precedes them.

    Return for each part the hash of the prefix that it ends, and its first and last token count.
    """
    totals = list(accumulate(list_token_counts(prompt)))
    parts, view, start_tokens = [], memoryview(prompt), 0
    index = bisect_left(totals, MIN_PREFIX_TOKENS)
    while index < len(totals):
        prefix_hash = xxh3_64_intdigest(view[: (index + 1) * SEGMENT_BYTES])
        parts.append((prefix_hash, start_tokens, start_tokens := totals[index]))
        index = bisect_left(totals, start_tokens * PART_GROWTH)
    return parts


class PrefixIndex:
    def __init__(self, pool: EnginePool) -> None:
        self._pool = pool
        self._uses_by_hash: OrderedDict[int, dict[EngineLoad, float]] = OrderedDict()
        """The `Copy.used_at` of the engines that last received each prefix, oldest first."""
        self._prefixes_by_hash: dict[int, list[tuple[int, int]]] = {}
        """Of recent prompts. A call that others pass is matched again ten times a second."""

    def add_prompt(self, prompt: bytes, load: EngineLoad, now: float, ready_at: float) -> None:
        """Record that the prefill of `prompt` on `load` ends at `ready_at`."""
        for prefix_hash, _ in self._get_prefixes(prompt):
            uses = self._uses_by_hash.get(prefix_hash)
            is_stored = uses and min(uses.values()) <= now
            self._add_prefix(prefix_hash, load, now if is_stored else ready_at)

    def extend_prompt(self, prompt: bytes, parent_size: int, load: EngineLoad, now: float) -> None:
        """Index only the whole `prompt` of an ended call, in place of its parent's."""
        self._uses_by_hash.pop(xxh3_64_intdigest(memoryview(prompt)[:parent_size]), None)
        self._add_prefix(xxh3_64_intdigest(prompt), load, now)

    def match_prompt(self, prompt: bytes, now: float = math.inf) -> tuple[Copies, Copy | None]:
        """Return each engine's longest start of `prompt`, and the longest prefilled by `now`."""
        copies: Copies = {}
        stored = None
        for prefix_hash, token_count in reversed(self._get_prefixes(prompt)):
            if (uses := self._uses_by_hash.get(prefix_hash)) is None:
                continue
            for load, used_at in reversed(uses.items()):
                if load not in copies:
                    copies[load] = Copy(token_count, used_at)
                if stored is None and used_at <= now:
                    stored = Copy(token_count, used_at)
        return copies, stored

    def _get_prefixes(self, prompt: bytes) -> list[tuple[int, int]]:
        cache, prompt_hash = self._prefixes_by_hash, xxh3_128_intdigest(prompt)
        if (prefixes := cache.get(prompt_hash)) is None:
            if len(cache) >= MAX_CACHED_PROMPT_COUNT:
                cache.clear()
            prefixes = cache[prompt_hash] = _list_prefixes(prompt)
        return prefixes

    def _add_prefix(self, prefix_hash: int, load: EngineLoad, used_at: float) -> None:
        entries = self._uses_by_hash
        uses = entries[prefix_hash] = entries.pop(prefix_hash, {})
        uses.pop(load, None)
        uses[load] = used_at
        if len(uses) > CANDIDATE_COUNT:
            del uses[next(iter(uses))]
        if len(entries) > ENTRIES_PER_ENGINE * len(self._pool.loads):
            entries.popitem(last=False)
