"""Predicts what a call finds on an engine's device, and what it loads from a tier or a store."""

import math
from collections import OrderedDict
from statistics import fmean, median

from plas.policy.engines import EngineLoad
from plas.policy.prefix_index import Copies, Copy
from plas.protocol.tiers import NO_TIERS, LoadProfile, TierEstimate, find_age_bin

RELIABLE_HIT_SHARE = 0.9
LOSS_INTERVAL_S = 60.0
"""Engines that leave within this time of each other count as one loss."""


def _average_profiles(profiles: list[LoadProfile]) -> LoadProfile:
    return LoadProfile(
        tuple(map(fmean, zip(*(item.hit_ratios for item in profiles), strict=True))),
        tuple(map(median, zip(*(item.token_s for item in profiles), strict=True))),
    )


def find_tiers(loads: list[EngineLoad]) -> TierEstimate | None:
    """Return the mean estimate of a store that most of the servers which have tested it can use.

    Without one, return that of the servers' own tiers if most servers have one.
    """
    estimates = [load.spec.tiers for load in loads]
    tested = [tiers for tiers in estimates if tiers.shared_sample_count]
    if 2 * len(shared := [tiers.shared for tiers in tested if tiers.is_shared]) > len(tested):
        profile = _average_profiles(shared)
        return TierEstimate(True, True, 1, profile, profile)
    if 2 * len(local := [tiers.local for tiers in estimates if tiers.has_local_tier]) > len(loads):
        return TierEstimate(has_local_tier=True, local=_average_profiles(local))
    return None


class DeviceCache:
    """A model of the LRU eviction of the idle contexts of one engine."""

    def __init__(self) -> None:
        self.evicted_until = -math.inf
        """The contexts that were last used up to this time have been evicted."""
        self._tokens_by_time: OrderedDict[float, int] = OrderedDict()
        self._token_count = 0

    def add_context(self, token_count: int, now: float) -> None:
        self._tokens_by_time[now] = self._tokens_by_time.get(now, 0) + token_count
        self._token_count += token_count

    def remove_context(self, used_at: float) -> None:
        self._token_count -= self._tokens_by_time.pop(used_at, 0)

    def evict_contexts(self, free_tokens: float) -> None:
        while self._tokens_by_time and self._token_count > free_tokens:
            self.evicted_until, token_count = self._tokens_by_time.popitem(last=False)
            self._token_count -= token_count


class StoreModel:
    def __init__(self) -> None:
        self.devices: dict[EngineLoad, DeviceCache] = {}
        self._shrunk_at = -math.inf
        """When an engine last left, whose host can have held a part of the store."""
        self._earlier_count = 0
        self._kept_share = 1.0
        """The engines before that loss, and the share of them that remained."""
        self.tiers = NO_TIERS

    def update_engines(self, loads: list[EngineLoad], now: float) -> None:
        previous = [load for load in self.devices if not load.handle.share.is_borrowed]
        if (kept_count := sum(load.is_usable for load in previous)) < len(previous):
            is_new_loss = now > self._shrunk_at + LOSS_INTERVAL_S
            self._earlier_count = max(len(previous), 0 if is_new_loss else self._earlier_count)
            self._shrunk_at, self._kept_share = now, kept_count / self._earlier_count
        self.devices = {load: self.devices.get(load) or DeviceCache() for load in loads}
        self.tiers = find_tiers(loads) or NO_TIERS

    def keeps_contexts(self, age_s: float) -> bool:
        """Return whether the servers have found most contexts of that age in their tiers.

        A context is found or lost as a whole, so a mean over both cases would describe neither.
        """
        return self.tiers.local.hit_ratios[find_age_bin(age_s)] >= 0.5

    def can_have_evicted(self, age_s: float) -> bool:
        """Return whether contexts of that age miss notably more often than the youngest."""
        hit_ratios = self.tiers.local.hit_ratios
        return hit_ratios[find_age_bin(age_s)] < RELIABLE_HIT_SHARE * hit_ratios[0]

    def count_cached_tokens(self, copies: Copies, stored: Copy | None, now: float) -> int:
        """Return the most that `predict_start` finds on the engines which hold a copy."""
        starts = (self.predict_start(load, copies, stored, now) for load in copies)
        return max(starts, default=(0, 0.0))[0]

    def predict_start(
        self, load: EngineLoad, copies: Copies, stored: Copy | None, now: float
    ) -> tuple[int, float]:
        """Return the tokens that need no prefill on `load`, and the duration of their load."""
        cached_tokens, tiers = 0, load.spec.tiers
        if (copy := copies.get(load)) and copy.used_at > self.devices[load].evicted_until:
            cached_tokens = copy.token_count
        is_shared = tiers.is_shared if tiers.shared_sample_count else True
        if not (is_shared := is_shared and self.tiers.is_shared):
            stored = copy if tiers.has_local_tier else None
        if stored is None or (token_count := stored.token_count - cached_tokens) <= 0:
            return cached_tokens, 0.0
        if is_shared and stored.used_at <= self._shrunk_at:
            # A miss then delays others by a long prefill.
            token_count = int(self._kept_share * token_count)
        if not self.keeps_contexts(age_s := now - stored.used_at):
            return cached_tokens, 0.0
        load_s = token_count * self.tiers.local.token_s[find_age_bin(age_s)]
        return cached_tokens + token_count, load_s
