"""Lends engines to the shards that need more than their own, and ends the loans."""

import heapq
from collections.abc import Callable, Iterable

from plas.protocol.balancing import AttachedEngine, Order
from plas.protocol.slots import ShardAddress
from plas.scheduler.balancing.allocation import Allocation

BORROW_RATIO = 4.0
"""An overloaded shard borrows a spare engine whose load is below its pressure by this factor.
Each loan costs recomputes, which a smaller difference does not repay (journal/fleet-servers.md)."""
SLOTLESS_BORROW_RATIO = 1.5
"""The same for a shard that lacks slots, whose further calls get no token until another ends."""
RETURN_RATIO = 1.25
RETURN_PRESSURE = 0.5
"""A shard returns an engine if it then has at most this pressure, or `RETURN_RATIO` times the load
of that engine. The gaps to the conditions for a loan keep noise from starting and ending loans."""
MAX_TURN_COUNT = 16
MAX_ORDER_COUNT = 256
"""These limit the time of one plan. The next plan continues it."""

CanReach = Callable[[AttachedEngine, ShardAddress], bool]
"""Whether the engine's host has not failed to attach an engine to the shard's cell recently."""


def lend_missing_engines(allocation: Allocation, can_reach: CanReach) -> None:
    """Give each shard an engine with the longest context, so that it can run every call."""
    for group in allocation.longest_groups:
        names_by_shard = allocation.names_by_shard.items()
        shards = [shard for shard, names in names_by_shard if group.keys().isdisjoint(names)]
        candidates = list(group.values()) if shards else []
        loads = {item.name: allocation.compute_load(item.name) for item in candidates}
        for shard in shards:
            _lend_best_engine(allocation, shard, candidates, loads.__getitem__, can_reach)


def lend_variant_engines(allocation: Allocation, can_reach: CanReach) -> None:
    """Give each shard one more engine for each variant that it lacks."""
    for shard, needs in allocation.variant_needs.items():
        for variant, tokens in allocation.list_lacking_variants(shard).items() if needs else ():
            candidates = [
                item
                for item in allocation.engines.values()
                if variant in item.variants
                and item.context_tokens >= tokens
                and item.name not in allocation.names_by_shard[shard]
            ]
            if candidates and len(allocation.orders) < MAX_ORDER_COUNT:
                _lend_best_engine(allocation, shard, candidates, allocation.compute_load, can_reach)


def _lend_best_engine(
    allocation: Allocation,
    shard: ShardAddress,
    candidates: list[AttachedEngine],
    get_load: Callable[[str], float],
    can_reach: CanReach,
) -> None:
    ranks = {
        item.name: (
            not can_reach(item, shard),
            len(allocation.shards_by_name[item.name]),
            item.cell != shard[0],
            get_load(item.name),
        )
        for item in candidates
    }
    allocation.add_order(min(ranks, key=ranks.__getitem__), shard)


def lend_spare_engines(allocation: Allocation, can_reach: CanReach) -> None:
    """Lend the least loaded engines to the overloaded shards, in turns."""
    needs = [
        (shard, context_tokens)
        for shard, demands in allocation.demands.items()
        for context_tokens in sorted(demands, reverse=True)
        if allocation.compute_overload(shard, context_tokens, 1.0) > 1
    ]
    loads = (
        (allocation.compute_load(name), name) for name in (allocation.engines if needs else ())
    )
    spare = sorted(item for item in loads if item[0] < 1)
    for _ in range(MAX_TURN_COUNT):
        if len(allocation.orders) < MAX_ORDER_COUNT:
            needs = [need for need in needs if _lend_engine(allocation, *need, spare, can_reach)]


def _lend_engine(
    allocation: Allocation,
    shard: ShardAddress,
    context_tokens: int,
    spare: list[tuple[float, str]],
    can_reach: CanReach,
) -> bool:
    """`spare` is a heap of engines by load. Each loan can have raised those loads."""
    overload = allocation.compute_overload(shard, context_tokens, 1.0)
    ratio = SLOTLESS_BORROW_RATIO if shard in allocation.slotless_shards else BORROW_RATIO
    max_load = min(1.0, overload / ratio) if overload > 1 else 0.0
    visited, has_lent = [], False
    while spare and spare[0][0] < max_load and not has_lent:
        earlier_load, name = spare[0]
        if (load := allocation.compute_load(name)) > earlier_load:
            heapq.heapreplace(spare, (load, name))
            continue
        visited.append(heapq.heappop(spare))
        engine, is_new = allocation.engines[name], name not in allocation.names_by_shard[shard]
        if is_new and engine.context_tokens >= context_tokens and can_reach(engine, shard):
            allocation.add_order(name, shard)
            has_lent = True
    for item in visited:
        heapq.heappush(spare, item)
    return has_lent


def end_loans(allocation: Allocation, loans: Iterable[tuple[str, ShardAddress]]) -> None:
    """End those of `loans`, which are engine names and borrowers, that are no longer needed."""
    needs: set[tuple[ShardAddress, int]] = set()
    for name, shard in sorted(loans, key=lambda loan: -allocation.compute_load(loan[0])):
        need = shard, allocation.engines[name].context_tokens
        if need in needs or len(allocation.orders) >= MAX_ORDER_COUNT:
            continue  # A shard that needs one engine also needs the less loaded ones of that kind.
        allocation.apply_order(order := Order(shard, name))
        needs_capacity = [_is_needed(allocation, name, shard) for _ in allocation.iterate_classes()]
        variants = allocation.engines[name].variants
        if variants and not set(variants).isdisjoint(allocation.list_lacking_variants(shard)):
            allocation.apply_order(Order(shard, name, shard))
        elif allocation.has_longest_context(shard) and not any(needs_capacity):
            allocation.orders.append(order)
        else:
            allocation.apply_order(Order(shard, name, shard))
            needs.add(need)


def _is_needed(allocation: Allocation, name: str, shard: ShardAddress) -> bool:
    """Return whether `shard`, which `allocation` shows without the engine `name`, is too full."""
    limit = max(RETURN_PRESSURE, RETURN_RATIO * allocation.compute_load(name))
    return any(
        allocation.compute_overload(shard, context_tokens, limit) > limit
        for context_tokens in allocation.demands[shard]
    )
