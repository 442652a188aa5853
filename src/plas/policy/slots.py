"""The hard limit on programs with an open call, from which the progress bound follows."""

import math
from collections.abc import Sequence
from typing import NamedTuple

from plas.policy.interface import Rejection
from plas.policy.tenants import LightestRejection, Tenant
from plas.protocol.cost_model import DEFAULT_COST_MODEL
from plas.protocol.engines import EngineShare
from plas.protocol.settings import Limits

SLOT_TOKENS = 36_000
"""A context up to this size takes one slot."""
SLOT_FRACTIONS = 64
"""Slot counts are multiples of 1 / `SLOT_FRACTIONS`, so that their sums have no rounding error."""
FREE_SLOT_RATIO = 18
"""A tenant may use this many slots for each one that is free, and gets new programs up to half of
that. A tenant alone therefore gets new programs up to 90% of the limit, and calls up to 95%."""
MIN_SLOT_RATIO = 0.25
"""A tenant yields only while it has over this ratio of the rejected tenant's slots per weight. A
burst that fills the slots before it has any usage therefore does not reject a small tenant."""
BATCH_SLOT_SHARE = 0.5
"""Batch programs have this share of the limit in addition, and new ones get up to half of it."""
OUTPUT_ALLOWANCE = 0.1
"""The bound allows for this share of the slots beyond the limit. Admission knows only prompts, and
outputs enlarge the contexts afterwards."""
RETRY_AFTER_S = 15.0

_SLOT_PREFILL_PS = DEFAULT_COST_MODEL.compute_prefill_ps(0, SLOT_TOKENS)


def count_slots(context_tokens: int) -> float:
    """Return the slots of a context: at least 1, and proportional to the time of its prefill."""
    if context_tokens <= SLOT_TOKENS:
        return 1.0
    ratio = DEFAULT_COST_MODEL.compute_prefill_ps(0, context_tokens) / _SLOT_PREFILL_PS
    return math.ceil(SLOT_FRACTIONS * ratio) / SLOT_FRACTIONS


def _compute_part(share: EngineShare, engine_limit: float) -> float:
    """Return the shard's part of an engine's slots, without those that other shards still hold.

    Half of the free slots are divided equally, so that a busy shard leaves a quiet one enough for a
    burst. The parts add up to at most 1, like the fractions.
    """
    free_part = max(1 - (share.own_slot_count + share.other_slot_count) / engine_limit, 0.0)
    part = share.fraction + free_part / 2 * (1 / share.shard_count - share.fraction)
    part = min(part, 1 - share.other_slot_count / engine_limit)
    return max(part, 1 / SLOT_FRACTIONS / engine_limit)


class RestrictedLoad(NamedTuple):
    """The most slots of restricted programs on one engine, over that engine's speed."""

    allowed_per_speed: float = 0.0
    """Those that admission allows interactive programs."""
    used_per_speed: float = 0.0
    """Those in use by both classes, with the allowance for outputs."""


class ActiveSlots:
    """A program with an open call takes the slots of its largest context.

    A call is admitted whatever its size while any slot is free, so small calls cannot starve large
    ones. Admission therefore exceeds the limit by less than the slots of one call.
    """

    def __init__(self, limits: Limits) -> None:
        self.engine_count = self.batch_engine_count = 0.0
        """A shared engine counts in part. Each class divides it by its own claims."""
        self.used_count = 0.0
        self.batch_count = 0.0
        """The part of `used_count` that batch programs hold, which counts against no other."""
        self.restricted = RestrictedLoad()
        """The owner keeps this at `RestrictedSlots.compute_load`."""
        self.program_count = 0
        self._limits = limits
        self._used_by_tenant: dict[tuple[str, bool], float] = {}
        """By tenant and whether the programs are batch programs."""
        self._lightest_rejection = LightestRejection(RETRY_AFTER_S)

    def apply_shares(self, shares: Sequence[EngineShare]) -> None:
        limit = self.get_engine_limit()
        self.engine_count = sum(_compute_part(s.select_class(False), limit) for s in shares)
        self.batch_engine_count = sum(
            _compute_part(share.select_class(True), BATCH_SLOT_SHARE * limit)
            if share.shard_count > 1
            else 1.0
            for share in shares
        )

    def get_engine_limit(self) -> int:
        """`plas reload` can change the result."""
        return self._limits.active_programs_per_engine

    def get_limit(self) -> float:
        return self._limits.active_programs_per_engine * (self.engine_count or 1)

    def get_batch_limit(self) -> float:
        return BATCH_SLOT_SHARE * self.get_engine_limit() * (self.batch_engine_count or 1)

    def add_program(self, tenant: str, slot_count: float, is_batch: bool = False) -> None:
        self.program_count += 1
        self.add_slots(tenant, slot_count, is_batch)

    def remove_program(self, tenant: str, slot_count: float, is_batch: bool = False) -> None:
        self.program_count -= 1
        self.add_slots(tenant, -slot_count, is_batch)

    def add_slots(self, tenant: str, slot_count: float, is_batch: bool = False) -> None:
        """Take slots for `tenant`, or free them if `slot_count` is negative."""
        self.used_count += slot_count
        self.batch_count += slot_count * is_batch
        if used_count := self._used_by_tenant.pop((tenant, is_batch), 0.0) + slot_count:
            self._used_by_tenant[tenant, is_batch] = used_count

    def check_new_program(self, tenant: Tenant, now: float) -> Rejection | None:
        """After a rejection for lack of slots, heavier tenants yield for `RETRY_AFTER_S`."""
        if not self._is_within_ratio(tenant.name, FREE_SLOT_RATIO / 2):
            self._lightest_rejection.record_rejection(tenant, now)
            return Rejection("active_programs", RETRY_AFTER_S)
        lighter_tenant = self._lightest_rejection.find_lighter_tenant(tenant, now)
        if lighter_tenant and self._count_free() < self.get_limit() / 2:  # A burst can have ended.
            min_slot_count = MIN_SLOT_RATIO * self._count_weighted_slots(lighter_tenant)
            if self._count_weighted_slots(tenant) > min_slot_count:
                return Rejection("tenant_share", RETRY_AFTER_S)
        return None

    def has_batch_slot(self, tenant: str, pending_count: int) -> bool:
        """Return whether a new batch program fits beside `pending_count` that have no call yet."""
        free_count = self.get_batch_limit() / 2 - self.batch_count - pending_count
        return self._used_by_tenant.get((tenant, True), 0.0) < FREE_SLOT_RATIO / 2 * free_count

    def check_call(self, tenant: str, is_batch: bool = False) -> float | None:
        """Return None if an admitted program may take more slots, or else the retry delay."""
        return None if self._is_within_ratio(tenant, FREE_SLOT_RATIO, is_batch) else RETRY_AFTER_S

    def _count_weighted_slots(self, tenant: Tenant) -> float:
        return self._used_by_tenant.get((tenant.name, False), 0.0) / tenant.settings.weight

    def _count_free(self, is_batch: bool = False) -> float:
        if is_batch:
            return self.get_batch_limit() - self.batch_count
        return self.get_limit() - self.used_count + self.batch_count

    def _is_within_ratio(self, tenant: str, ratio: float, is_batch: bool = False) -> bool:
        used_count = self._used_by_tenant.get((tenant, is_batch), 0.0)
        return used_count < ratio * self._count_free(is_batch)
