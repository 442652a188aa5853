"""Predicts what a call loads from the shared KV store on an engine, and what it then prefills."""

import math
from collections import OrderedDict
from statistics import fmean, median

from plas.policy.engines import EngineLoad
from plas.policy.prefix_index import Copies, Copy
from plas.policy.views import OpenCall
from plas.protocol.cost_model import PS_PER_S
from plas.protocol.tiers import NO_TIERS, LoadProfile, TierEstimate, find_age_bin

LOSS_INTERVAL_S = 60.0
"""Engines that leave within this time of each other count as one loss."""


def find_shared_tiers(loads: list[EngineLoad]) -> TierEstimate | None:
    """Return the mean estimate of the store, if most servers that have tested it can use it."""
    tested = [load.spec.tiers for load in loads if load.spec.tiers.shared_sample_count]
    shared = [tiers for tiers in tested if tiers.is_shared]
    if 2 * len(shared) <= len(tested):
        return None
    profiles = [tiers.shared for tiers in shared]
    profile = LoadProfile(
        tuple(map(fmean, zip(*(item.hit_ratios for item in profiles), strict=True))),
        tuple(map(median, zip(*(item.token_s for item in profiles), strict=True))),
    )
    return TierEstimate(True, True, 1, profile, profile)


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
        self._tiers = NO_TIERS

    def update_engines(self, loads: list[EngineLoad], now: float) -> None:
        previous = [load for load in self.devices if not load.handle.share.is_borrowed]
        if (kept_count := sum(load.is_usable for load in previous)) < len(previous):
            is_new_loss = now > self._shrunk_at + LOSS_INTERVAL_S
            self._earlier_count = max(len(previous), 0 if is_new_loss else self._earlier_count)
            self._shrunk_at, self._kept_share = now, kept_count / self._earlier_count
        self.devices = {load: self.devices.get(load) or DeviceCache() for load in loads}
        self._tiers = find_shared_tiers(loads) or NO_TIERS

    def keeps_contexts(self, age_s: float) -> bool:
        """Return whether the servers have found most contexts of that age in the store."""
        return self._tiers.shared.hit_ratios[find_age_bin(age_s)] >= 0.5

    def predict_load(self, load: EngineLoad, token_count: int, age_s: float) -> float | None:
        """Return the duration of a load, or None if the engine more likely recomputes the tokens.

        A context is found or lost as a whole, so a mean over both cases would describe neither.
        """
        spec = load.spec
        if (host_tier := spec.host_tier) is not None:
            return host_tier.compute_load_s(token_count, is_remote=True)
        is_excluded = spec.tiers.shared_sample_count and not spec.tiers.is_shared
        if is_excluded or not self.keeps_contexts(age_s):
            return None
        return token_count * self._tiers.shared.token_s[find_age_bin(age_s)]

    def predict_start(
        self, load: EngineLoad, call: OpenCall, copies: Copies, stored: Copy | None, now: float
    ) -> tuple[float, float]:
        """Return the durations of the load and of the prefill of `call`, without waits."""
        cached_tokens, load_s = 0, 0.0
        if (copy := copies.get(load)) and copy.used_at > self.devices[load].evicted_until:
            cached_tokens = copy.token_count
        if stored is not None and (token_count := stored.token_count - cached_tokens) > 0:
            if stored.used_at <= self._shrunk_at:  # A miss then delays others by a long prefill.
                token_count = int(self._kept_share * token_count)
            duration_s = self.predict_load(load, token_count, now - stored.used_at)
            if duration_s is not None:
                cached_tokens, load_s = cached_tokens + token_count, duration_s
        spec = load.spec
        prefill_ps = spec.cost_model.compute_prefill_ps(
            cached_tokens, call.prompt_tokens - cached_tokens
        )
        return load_s, prefill_ps / PS_PER_S / spec.speed
