"""Which shards have each engine of one model, and how loaded that leaves both."""

from collections.abc import Iterator, Mapping
from operator import attrgetter
from statistics import fmean

from plas.protocol.balancing import AttachedEngine, Order, PoolReport
from plas.protocol.capabilities import CAPABILITIES
from plas.protocol.slots import ShardAddress


def _group_longest_engines(engines: list[AttachedEngine]) -> list[dict[str, AttachedEngine]]:
    """Return the engines with the longest stated context, and those that can have a longer one."""
    stated = [item for item in engines if not item.is_context_assumed]
    tokens = max((item.context_tokens for item in stated), default=0)
    groups = (
        {item.name: item for item in stated if item.context_tokens == tokens},
        {item.name: item for item in engines if item.context_tokens > tokens},
    )
    return [group for group in groups if group]


class Allocation:
    """The reported state, which a plan changes order by order.

    A *pressure* is a demand over the engines that can serve it, where each of the k shards of an
    engine has 1 / k of it. Above 1, calls wait.
    """

    def __init__(self, pools: Mapping[ShardAddress, PoolReport]) -> None:
        self.engines: dict[str, AttachedEngine] = {}
        self.names_by_shard: dict[ShardAddress, dict[str, None]] = {shard: {} for shard in pools}
        self.shards_by_name: dict[str, list[ShardAddress]] = {}
        self.primary_shards: dict[str, ShardAddress] = {}
        """By engine name. It lacks an engine whose primary shard has not reported it."""
        self.demands = {shard: pool.demands for shard, pool in pools.items()}
        self.batch_demands = {s: p.batch_demand for s, p in pools.items() if p.batch_demand}
        self.slotless_shards = {shard for shard, pool in pools.items() if pool.lacks_slots}
        self.counts_batch = False
        """Whether pressures and loads include `batch_demands`."""
        self.variant_needs = {shard: pool.variant_needs for shard, pool in pools.items()}
        self.orders: list[Order] = []
        self._pressures: dict[tuple[ShardAddress, bool], dict[int, float]] = {}
        """By shard and `counts_batch`."""
        for shard, pool in pools.items():
            for engine in pool.engines:
                self.engines[engine.name] = engine
                self._attach_engine(engine.name, shard, not engine.is_borrowed)
        self.context_tokens = max((e.context_tokens for e in self.engines.values()), default=0)
        """The longest context of all engines."""
        self.longest_groups = _group_longest_engines(list(self.engines.values()))
        """A shard needs an engine of each, because any of them can hold the longest prompt."""
        self.capabilities: dict[str, int] = {}
        """The `ModelSummary.capabilities`."""
        for name in CAPABILITIES:
            capable = [x for x in self.engines.values() if name not in x.missing_capabilities]
            if capable:
                self.capabilities[name] = max(item.context_tokens for item in capable)
            if len(capable) < len(self.engines):
                self.longest_groups[:0] = _group_longest_engines(capable)
        by_context = sorted(self.engines.values(), key=attrgetter("context_tokens"))
        self.variants = {name: item.context_tokens for item in by_context for name in item.variants}
        """The `ModelSummary.variants`."""

    def add_order(self, name: str, target: ShardAddress, is_primary: bool = False) -> None:
        """Attach the engine `name` to `target`."""
        self.orders.append(order := Order(self.shards_by_name[name][0], name, target, is_primary))
        self.apply_order(order)

    def apply_order(self, order: Order) -> None:
        """Repeating an order changes nothing."""
        name, shards = order.engine_name, self.shards_by_name.get(order.engine_name)
        if shards is None:
            return
        for shard in (*shards, order.target or order.shard):
            self._pressures.pop((shard, False), None)
            self._pressures.pop((shard, True), None)
        if order.target in self.names_by_shard:
            self._attach_engine(name, order.target, order.is_primary)
        elif order.target is None and order.shard in shards and len(shards) > 1:
            shards.remove(order.shard)
            del self.names_by_shard[order.shard][name]

    def iterate_classes(self) -> Iterator[None]:
        """Count only interactive calls in the first iteration, and batch calls too in the second.

        An engine that only batch calls fill is thus spare for interactive calls, and an idle one
        for both.
        """
        yield
        if self.batch_demands:
            self.counts_batch = True
            yield
            self.counts_batch = False

    def has_longest_context(self, shard: ShardAddress) -> bool:
        names = self.names_by_shard[shard]
        return all(not group.keys().isdisjoint(names) for group in self.longest_groups)

    def list_lacking_variants(self, shard: ShardAddress) -> dict[str, int]:
        """Return each variant for which the shard needs an engine, with its minimum context."""
        engines = [self.engines[name] for name in self.names_by_shard[shard]]
        lacking = {}
        for variant, engine_count in self.variant_needs[shard].items():
            lengths = [item.context_tokens for item in engines if variant in item.variants]
            if max(lengths, default=0) < self.variants.get(variant, 0):
                lacking[variant] = self.variants[variant]
            elif len(lengths) < engine_count:
                lacking[variant] = 0
        return lacking

    def compute_load(self, name: str) -> float:
        """Return the demand that falls on an engine. Below 1, it has spare capacity."""
        context_tokens = self.engines[name].context_tokens
        pressures = (self._get_pressures(shard) for shard in self.shards_by_name[name])
        return fmean(
            max((value for tokens, value in item.items() if tokens <= context_tokens), default=0.0)
            for item in pressures
        )

    def compute_overload(self, shard: ShardAddress, context_tokens: int, floor: float) -> float:
        """Return the pressure on the shard's engines that hold `context_tokens`.

        A shard can use what other shards leave of a shared engine, so its engines' load limits the
        result. That limit is not computed for a pressure of at most `floor`.
        """
        pressure = self._get_pressures(shard).get(context_tokens, 0.0)
        if pressure <= floor:
            return pressure
        return min(pressure, fmean(map(self.compute_load, self._list_names(shard, context_tokens))))

    def _list_names(self, shard: ShardAddress, context_tokens: int) -> list[str]:
        names = self.names_by_shard[shard]
        return [name for name in names if self.engines[name].context_tokens >= context_tokens]

    def _get_pressures(self, shard: ShardAddress) -> dict[int, float]:
        """Return the pressure of each of `PoolReport.demands` for which the shard has an engine."""
        if (key := (shard, self.counts_batch)) not in self._pressures:
            batch_demand = self.batch_demands.get(shard, 0.0) * self.counts_batch
            self._pressures[key] = {
                tokens: (demand + batch_demand * (not tokens))
                / sum(1 / len(self.shards_by_name[name]) for name in names)
                for tokens, demand in self.demands[shard].items()
                if (names := self._list_names(shard, tokens))
            }
        return self._pressures[key]

    def _attach_engine(self, name: str, shard: ShardAddress, is_primary: bool) -> None:
        if name not in self.names_by_shard[shard]:
            self.names_by_shard[shard][name] = None
            self.shards_by_name.setdefault(name, []).append(shard)
        if is_primary:
            self.primary_shards[name] = shard
