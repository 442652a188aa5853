"""Plans the changes of all models' attachments from the shards' reports. It performs no I/O.

Every scheduler has a balancer, and all report to the same one while they can reach it. Its state is
soft, and hosts keep the promises under any orders, so it needs no election.
"""

import math
from collections import defaultdict
from collections.abc import Hashable, Iterable
from typing import Generic, TypeVar

from plas.protocol.balancing import (
    ANY_MODEL,
    AttachedEngine,
    BalancerReply,
    LoadReport,
    ModelSummary,
    Order,
    ShardReport,
)
from plas.protocol.slots import ShardAddress, SlotMap
from plas.scheduler.balancing.allocation import Allocation
from plas.scheduler.balancing.loans import (
    end_loans,
    lend_missing_engines,
    lend_spare_engines,
    lend_variant_engines,
)
from plas.scheduler.balancing.primaries import PrimaryBalance

# All durations are in wall seconds.
REPORT_INTERVAL_S = 0.5
PLAN_INTERVAL_S = 0.4
REPORT_TIMEOUT_S = 2.0
"""A shard without a report for this long neither lends nor gets engines."""
ORDER_TIMEOUT_S = 3.0
"""Plans assume for this long that an order has taken effect."""
UNREACHABLE_TIMEOUT_S = 30.0
"""After an order without an effect, its cell gets engines of other hosts for this long."""
MOVE_DELAY_S = 10.0
"""Outlasts a takeover and the restart of a host, neither of which should move a cache."""
MIN_LOAN_S = 30.0

Key = TypeVar("Key", bound=Hashable)


class Ages(Generic[Key]):
    """Measures for how long each of a set of conditions has held in every plan."""

    def __init__(self) -> None:
        self._start_times: dict[Key, float] = {}

    def select_old_keys(self, keys: Iterable[Key], min_age_s: float, now: float) -> list[Key]:
        self._start_times = {key: self._start_times.get(key, now) for key in keys}
        return [key for key, time in self._start_times.items() if now - time >= min_age_s]


class ModelPlanner:
    def __init__(self) -> None:
        self._recent_orders: dict[Order, float] = {}
        self._failure_times: dict[tuple[str, int], float] = {}
        """By host and cell, when an order was last found to have had no effect."""
        self._loan_ages = Ages[tuple[str, ShardAddress]]()
        self._deficit_ages = Ages[ShardAddress]()

    def plan_orders(self, allocation: Allocation, slot_map: SlotMap, now: float) -> list[Order]:
        self._apply_recent_orders(allocation, now)
        self._move_primaries(allocation, slot_map, now)
        lend_missing_engines(allocation, self._can_reach)
        lend_variant_engines(allocation, self._can_reach)
        for _ in allocation.iterate_classes():
            lend_spare_engines(allocation, self._can_reach)
        end_loans(allocation, self._list_old_loans(allocation, now))
        self._recent_orders |= dict.fromkeys(allocation.orders, now)
        return allocation.orders

    def _list_old_loans(self, allocation: Allocation, now: float) -> list[tuple[str, ShardAddress]]:
        """Omit an engine that is being attached, since that order can pass through the borrower."""
        loans = (
            (name, shard)
            for name, shards in allocation.shards_by_name.items()
            for shard in shards
            if shard != allocation.primary_shards.get(name, shard)
        )
        orders = (*self._recent_orders, *allocation.orders)
        busy_names = {order.engine_name for order in orders if order.target is not None}
        old_loans = self._loan_ages.select_old_keys(loans, MIN_LOAN_S, now)
        return [loan for loan in old_loans if loan[0] not in busy_names]

    def _can_reach(self, engine: AttachedEngine, shard: ShardAddress) -> bool:
        return (engine.host, shard[0]) not in self._failure_times

    def _apply_recent_orders(self, allocation: Allocation, now: float) -> None:
        failures = self._failure_times.items()
        self._failure_times = {
            k: time for k, time in failures if now - time < UNREACHABLE_TIMEOUT_S
        }
        for order, time in list(self._recent_orders.items()):
            if now - time >= ORDER_TIMEOUT_S:
                del self._recent_orders[order]
                engine, target = allocation.engines.get(order.engine_name), order.target
                if engine and target and target not in allocation.shards_by_name[engine.name]:
                    self._failure_times[engine.host, target[0]] = now
        for order in self._recent_orders:
            allocation.apply_order(order)

    def _move_primaries(self, allocation: Allocation, slot_map: SlotMap, now: float) -> None:
        """A resize plans each cell's slots by its engines, which then follow their new slots."""
        resize = slot_map.resize
        if (assignment := resize.target if resize else slot_map.assignment) is None:
            return
        cells, all_counts = (
            resize.target_cells if resize else slot_map.cells,
            assignment.count_slots(),
        )
        slot_counts = {s: all_counts[s] for s in allocation.names_by_shard if s[0] in cells}
        if not any(slot_counts.values()):
            return
        balance = PrimaryBalance(allocation, slot_counts, self._can_reach, crosses_cells=not resize)
        balance.return_engines()
        delay_s = 0.0 if resize else MOVE_DELAY_S
        receivers = self._deficit_ages.select_old_keys(balance.list_receivers(), delay_s, now)
        balance.move_engines(receivers)


class Balancer:
    def __init__(self) -> None:
        self._reports: dict[ShardAddress, tuple[ShardReport, float]] = {}
        self._planners: dict[str, ModelPlanner] = {}
        self._summaries: dict[str, ModelSummary] = {}
        self._orders: defaultdict[ShardAddress, list[Order]] = defaultdict(list)
        """Each waits for the next report of its shard."""
        self._planned_at = -math.inf

    def handle_report(self, report: LoadReport, slot_map: SlotMap, now: float) -> BalancerReply:
        self._reports |= {item.shard: (item, now) for item in report.shards}
        if now - self._planned_at >= PLAN_INTERVAL_S or self.is_news(report, slot_map):
            self._plan_orders(slot_map, now)
        orders = [order for item in report.shards for order in self._orders.pop(item.shard, ())]
        return BalancerReply(self._summaries, orders)

    def is_news(self, report: LoadReport, slot_map: SlotMap) -> bool:
        """Return whether `report` has a longer context than the fleet was known to have."""
        return any(
            engine.context_tokens > self._summaries.get(model, ModelSummary()).context_tokens
            for item in report.shards
            if slot_map.has_shard(item.shard)
            for model, pool in item.pools.items()
            for engine in pool.engines
        )

    def _plan_orders(self, slot_map: SlotMap, now: float) -> None:
        if now - self._planned_at > REPORT_TIMEOUT_S:  # Another balancer has been in charge.
            self._planners.clear()
            self._orders.clear()
        self._planned_at = now
        for shard, (_, time) in list(self._reports.items()):
            if now - time > REPORT_TIMEOUT_S or not slot_map.has_shard(shard):
                del self._reports[shard]
                self._orders.pop(shard, None)
        reports = [self._reports[shard][0] for shard in sorted(self._reports)]
        items = (item for report in reports for item in report.pools.items())
        models = sorted({model for model, pool in items if pool.engines or pool.former_variants})
        self._planners = {model: self._planners.get(model) or ModelPlanner() for model in models}
        self._summaries = {}
        for model, planner in self._planners.items():
            pools = {r.shard: r.pools.get(model, r.pools.get(ANY_MODEL)) for r in reports}
            allocation = Allocation({shard: pool for shard, pool in pools.items() if pool})
            engines = allocation.engines.values()
            has_servers = any(engine.is_server for engine in engines)
            former_variants: dict[str, float] = {}
            for pool in filter(None, pools.values()):
                former_variants = pool.former_variants | former_variants
            self._summaries[model] = ModelSummary(
                len(engines),
                allocation.context_tokens,
                has_servers,
                allocation.variants,
                former_variants,
                allocation.capabilities,
                any(engine.can_add_variants for engine in engines),
            )
            for order in planner.plan_orders(allocation, slot_map, now) if engines else ():
                self._orders[order.shard].append(order)
