"""What is known about the KV caches below an engine's device: host memory, a store or flash."""

from bisect import bisect
from collections.abc import Iterable
from operator import add
from typing import Literal, Self

import msgspec

AGE_BOUNDS_S = (120, 240, 480, 960, 1920, 3840, 7680)
"""Tiers evict by age, so an older context is more often on flash or lost. These bound the bins."""
AGE_BIN_COUNT = len(AGE_BOUNDS_S) + 1

TierKind = Literal["local", "shared"]
"""Whether a context was last on the server that loads it, or on another."""
TIER_KINDS: tuple[TierKind, ...] = ("local", "shared")

_ZEROS = (0.0,) * AGE_BIN_COUNT


def find_age_bin(age_s: float) -> int:
    return bisect(AGE_BOUNDS_S, age_s)


class StoredContext(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """The start of a prompt that some engine of the model has received before."""

    token_count: int = 0
    age_s: float = 0.0
    """The time since an engine last received it."""
    is_local: bool = False
    """That engine is the one that runs the call."""


class LoadProfile(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """How a server loads one kind of context. Each tuple has one value per age bin."""

    hit_ratios: tuple[float, ...] = _ZEROS
    """The share of a stored context that the server loads, of the part that its device lacks."""
    token_s: tuple[float, ...] = _ZEROS
    """By how much a loaded token delays the first output token."""


NO_LOADS = LoadProfile()


class TierEstimate(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """What a server's requests have shown of its tiers."""

    has_local_tier: bool = False
    """The server loads the contexts that its device has evicted, faster than it recomputes them."""
    is_shared: bool = False
    """The same holds for the contexts of other servers."""
    shared_sample_count: int = 0
    """The requests that have tested `is_shared`, rounded down to a power of two."""
    local: LoadProfile = NO_LOADS
    shared: LoadProfile = NO_LOADS

    def predict_load(self, token_count: int, age_s: float, *, is_local: bool) -> tuple[int, float]:
        """Return how many of `token_count` stored tokens the server loads, and in how long."""
        profile, index = self.local if is_local else self.shared, find_age_bin(age_s)
        loaded_tokens = int(profile.hit_ratios[index] * token_count)
        return loaded_tokens, loaded_tokens * profile.token_s[index]


NO_STORED_CONTEXT = StoredContext()
NO_TIERS = TierEstimate()


class TierTotals(msgspec.Struct, array_like=True, gc=False):
    """The engines that load one kind of context, and the sums of their profiles."""

    engine_count: int = 0
    slow_engine_count: int = 0
    """Those of them whose loads take longer than a recompute."""
    sums: LoadProfile = NO_LOADS

    def add(self, other: Self) -> None:
        self.engine_count += other.engine_count
        self.slow_engine_count += other.slow_engine_count
        self.sums = LoadProfile(
            tuple(map(add, self.sums.hit_ratios, other.sums.hit_ratios)),
            tuple(map(add, self.sums.token_s, other.sums.token_s)),
        )


def sum_tiers(estimates: Iterable[TierEstimate]) -> dict[TierKind, TierTotals]:
    """Omit a kind that no engine loads."""
    totals, items = {}, list(estimates)
    local = [(item.local, item.has_local_tier) for item in items if item.local != NO_LOADS]
    shared = [(item.shared, item.is_shared) for item in items if item.shared != NO_LOADS]
    for kind, pairs in zip(TIER_KINDS, (local, shared), strict=True):
        if pairs:
            sums = LoadProfile(
                tuple(map(sum, zip(*(profile.hit_ratios for profile, _ in pairs), strict=True))),
                tuple(map(sum, zip(*(profile.token_s for profile, _ in pairs), strict=True))),
            )
            totals[kind] = TierTotals(len(pairs), sum(not is_fast for _, is_fast in pairs), sums)
    return totals
