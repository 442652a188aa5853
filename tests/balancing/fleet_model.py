"""A fleet of one model that obeys a real `Balancer`, without calls or connections."""

from collections import Counter
from dataclasses import dataclass

from plas.protocol.balancing import AttachedEngine, LoadReport, PoolReport, ShardReport
from plas.protocol.slots import CellEntry, build_initial_map, list_shards
from plas.scheduler.balancing.balancer import REPORT_INTERVAL_S, Balancer

MODEL = "model"


@dataclass
class Engine:
    cell: int
    shards: list
    """The primary shard is first."""
    speed: float = 1.0
    context_tokens: int = 1000
    is_server: bool = False
    variants: tuple = ()
    is_context_assumed: bool = False
    missing_capabilities: tuple = ()


class FleetModel:
    def __init__(self, cell_count, shard_count=1):
        self.slot_map = build_initial_map([CellEntry(shard_count)] * cell_count)
        self.shards = list_shards(self.slot_map.cells)
        self.engines, self.demands, self.orders = {}, {}, []
        self.variant_needs, self.batch_demands = {}, {}
        self.unreachable_cells = set()
        """Pairs of a host's cell, and a cell to which it cannot connect."""
        self.balancer, self.now = Balancer(), 0.0

    def add_engines(self, shard, count, **fields):
        for _ in range(count):
            self.engines[f"engine-{len(self.engines)}"] = Engine(shard[0], [shard], **fields)

    def count_primaries(self):
        counts = Counter(engine.shards[0] for engine in self.engines.values())
        return [counts[shard] for shard in self.shards]

    def list_engines(self, shard):
        return [engine for engine in self.engines.values() if shard in engine.shards]

    def count_loans(self):
        return sum(len(engine.shards) - 1 for engine in self.engines.values())

    def run_for(self, duration_s):
        """Return the orders of that time."""
        first_index = len(self.orders)
        for _ in range(round(duration_s / REPORT_INTERVAL_S)):
            self.now += REPORT_INTERVAL_S
            self.reply = self.balancer.handle_report(self.build_report(), self.slot_map, self.now)
            self.orders += self.reply.orders
            for order in self.reply.orders:
                self.apply_order(order)
        return self.orders[first_index:]

    def build_report(self):
        pools = {
            shard: PoolReport([], self.demands.get(shard, {}), self.variant_needs.get(shard, {}))
            for shard in self.shards
        }
        for shard, demand in self.batch_demands.items():
            pools[shard].batch_demand = demand
            pools[shard].demands = {0: 0.0} | pools[shard].demands
        for name, engine in self.engines.items():
            fields = engine.cell, engine.speed, engine.context_tokens, engine.is_server
            for shard in engine.shards:
                item = AttachedEngine(
                    name, f"host-{engine.cell}", *fields, shard != engine.shards[0], engine.variants
                )
                item.is_context_assumed = engine.is_context_assumed
                item.missing_capabilities = engine.missing_capabilities
                pools[shard].engines.append(item)
        return LoadReport([ShardReport(shard, {MODEL: pool}) for shard, pool in pools.items()])

    def apply_order(self, order):
        engine, target = self.engines[order.engine_name], order.target
        assert order.shard in engine.shards
        if target is None:
            engine.shards.remove(order.shard)
        elif (engine.cell, target[0]) not in self.unreachable_cells:
            others = [shard for shard in engine.shards if shard != target]
            engine.shards = [target, *others] if order.is_primary else [*others, target]
