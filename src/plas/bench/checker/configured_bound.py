"""The progress bound that a cluster's configuration implies, whatever the cluster reports."""

import math

import msgspec

from plas.bench.history import Bounds
from plas.policy.promotion import PromotionCosts
from plas.policy.slots import ActiveSlots, count_slots
from plas.protocol.cost_model import ENGINE_PRESETS
from plas.protocol.engines import EngineSpec
from plas.protocol.settings import Limits, PolicySettings


class ConfiguredBound(msgspec.Struct, frozen=True):
    """The settings that the bound depends on, beside those in a history's `Bounds`."""

    limits: Limits = Limits()
    engine_speeds: tuple[float, ...] = (1.0,)
    parameters: dict[str, float | str] = {}

    def compute_bound_s(
        self,
        bounds: Bounds,
        prompt_tokens: float,
        excess_ratio: float,
        has_batch_programs: bool = False,
    ) -> float:
        """Return the bound of a shard with one engine of the lowest speed, which is the highest.

        `excess_ratio` is the factor by which a loss of engines can exceed the limit on slots.
        """
        cache_tokens, speed = min(ENGINE_PRESETS.values()), min(self.engine_speeds)
        costs = PromotionCosts(
            [EngineSpec(0, "", cache_tokens, speed=speed)],
            self.limits.context_tokens,
            self.parameters,
        )
        slot_count = math.ceil(excess_ratio * self.limits.active_programs_per_engine)
        slots = ActiveSlots(Limits(active_programs_per_engine=slot_count))
        if has_batch_programs:
            slots.add_slots("", slots.get_limit() + count_slots(self.limits.context_tokens))
            slots.add_slots("", slots.get_batch_limit(), is_batch=True)
            slots.program_count = math.ceil(slots.get_limit() + slots.get_batch_limit())
        settings = PolicySettings(
            promotion_threshold_s=bounds.promotion_threshold_s,
            progress_bound_s=bounds.progress_bound_s,
        )
        tokens = int(min(prompt_tokens, self.limits.context_tokens))
        return costs.compute_bound_s(settings, slots, tokens)
