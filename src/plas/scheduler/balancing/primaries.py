"""Gives each shard primary engines whose speed is in proportion to its hash slots."""

from collections.abc import Iterable, Mapping
from statistics import fmean

from plas.protocol.balancing import AttachedEngine
from plas.protocol.slots import ShardAddress
from plas.scheduler.balancing.allocation import Allocation
from plas.scheduler.balancing.loans import CanReach

MIN_GAP_RATIO = 1.2
"""An engine moves if one shard's surplus exceeds another's by this multiple of its speed. At a
ratio of 1, the two shards would only exchange their surpluses."""
MEASUREMENT_TOLERANCE = 0.2
"""The speeds of real servers are measured, so their gap must also exceed this share of a quota."""


class PrimaryBalance:
    """The surpluses of the shards that have `slot_counts`, over their quotas of all their speed."""

    def __init__(
        self,
        allocation: Allocation,
        slot_counts: Mapping[ShardAddress, int],
        can_reach: CanReach,
        *,
        crosses_cells: bool,
    ) -> None:
        """Without `crosses_cells`, an engine leaves a cell only for that of its host."""
        self._crosses_cells = crosses_cells
        self._allocation = allocation
        self._can_reach = can_reach
        self._engines: dict[ShardAddress, list[AttachedEngine]] = {s: [] for s in slot_counts}
        for name, shard in allocation.primary_shards.items():
            if shard in slot_counts:
                self._engines[shard].append(allocation.engines[name])
        engines = [engine for items in self._engines.values() for engine in items]
        self._default_speed = fmean([item.speed for item in engines if item.speed] or [1.0])
        self._min_speed = min(map(self._get_speed, engines), default=1.0)
        speed_per_slot = self._sum_speeds(engines) / sum(slot_counts.values())
        self._quotas = {shard: speed_per_slot * count for shard, count in slot_counts.items()}
        self._surpluses = {
            shard: self._sum_speeds(self._engines[shard]) - quota
            for shard, quota in self._quotas.items()
        }

    def return_engines(self) -> None:
        """Move engines back to the cells of their hosts, unless that unbalances the shards."""
        for donor, engines in self._engines.items():
            for engine in [item for item in engines if item.cell != donor[0]]:
                shards = (shard for shard in self._surpluses if shard[0] == engine.cell)
                receiver = min(shards, key=self._surpluses.__getitem__, default=None)
                if receiver is None or not self._can_reach(engine, receiver):
                    continue
                min_gap = self._get_speed(engine) / MIN_GAP_RATIO**0.5
                if self._compute_gap(engine, donor, receiver, 0.5) >= min_gap:
                    self._move_engine(engine, donor, receiver)

    def list_receivers(self) -> list[ShardAddress]:
        """Return the shards that an engine should move to."""
        limit = max(self._surpluses.values()) - MIN_GAP_RATIO * self._min_speed
        shards = (shard for shard, surplus in self._surpluses.items() if surplus < limit)
        return [shard for shard in shards if self._find_move(shard) is not None]

    def move_engines(self, receivers: Iterable[ShardAddress]) -> None:
        remaining = list(receivers)
        while remaining:
            receiver = min(remaining, key=self._surpluses.__getitem__)
            if (move := self._find_move(receiver)) is None:
                remaining.remove(receiver)
            else:
                self._move_engine(*move, receiver)

    def _find_move(self, receiver: ShardAddress) -> tuple[AttachedEngine, ShardAddress] | None:
        """Return an engine of the shard with the largest surplus, preferably in the same cell."""
        surpluses, attached_names = self._surpluses, self._allocation.names_by_shard[receiver]
        donors = [max((s for s in surpluses if s[0] == receiver[0]), key=surpluses.__getitem__)]
        if self._crosses_cells:
            donors = [shard for shard in donors if surpluses[shard] > 0]
            donors.append(max(surpluses, key=surpluses.__getitem__))
        for donor in donors:
            engines = [
                item
                for item in self._engines[donor]
                if self._compute_gap(item, donor, receiver, -1.0)
                > MIN_GAP_RATIO * self._get_speed(item)
                and self._can_reach(item, receiver)
            ]
            if engines:
                return max(engines, key=lambda item: item.name in attached_names), donor
        return None

    def _compute_gap(
        self, engine: AttachedEngine, donor: ShardAddress, receiver: ShardAddress, bias: float
    ) -> float:
        """Return the difference of the surpluses, plus `bias` times its tolerance."""
        tolerance = MEASUREMENT_TOLERANCE * engine.is_server
        quota = min(self._quotas[donor], self._quotas[receiver])
        return self._surpluses[donor] - self._surpluses[receiver] + bias * tolerance * quota

    def _move_engine(
        self, engine: AttachedEngine, donor: ShardAddress, receiver: ShardAddress
    ) -> None:
        """`donor` keeps the engine as a loan, so its programs keep their contexts for a while."""
        self._allocation.add_order(engine.name, receiver, is_primary=True)
        self._engines[donor].remove(engine)
        self._surpluses[donor] -= self._get_speed(engine)
        self._surpluses[receiver] += self._get_speed(engine)

    def _get_speed(self, engine: AttachedEngine) -> float:
        return engine.speed or self._default_speed

    def _sum_speeds(self, engines: Iterable[AttachedEngine]) -> float:
        return sum(map(self._get_speed, engines))
