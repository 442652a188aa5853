"""A shard's side of balancing: what it tells the balancer and the hosts, and its orders."""

import math
from collections import defaultdict
from itertools import islice
from statistics import fmean

from plas.policy.eligibility import compute_needed_tokens, get_context_length
from plas.protocol.balancing import (
    ANY_MODEL,
    AttachedEngine,
    BalancerReply,
    ModelSummary,
    PoolReport,
    ShardReport,
)
from plas.protocol.engines import AttachEngine, DetachEngine
from plas.protocol.frames import PoolClaim
from plas.protocol.settings import Limits
from plas.scheduler.pools.pool import ModelPool
from plas.scheduler.pools.registry import ModelPools
from plas.scheduler.state.entities import CallPhase, EngineHandle, OpenCall
from plas.scheduler.state.hosts import HostLinks, is_responsive

FULL_CACHE_SHARE = 0.7
"""About this share of an engine's cache holds running calls when further ones start to wait."""
FULL_LIMIT_SHARE = 0.5
"""An engine also counts as full with this share of `Limits.active_programs_per_engine`."""
MIN_CONFIDENCE = 0.6
"""A server's speed counts from this `EngineSpec.confidence` on, which takes 16 samples."""
DEMAND_WEIGHT = 0.3
"""The weight of the latest report in the moving average of a demand."""
MIN_VARIANT_DEMAND = 1e-12
"""The average falls below this about 30 s after the last call for a variant."""
MAX_SAMPLED_CALL_COUNT = 8192
"""A pool with more open calls estimates its demand from a part of its programs in each report."""

_RUNNABLE_PHASES = (CallPhase.QUEUED, CallPhase.BOUND, CallPhase.HELD)


class EngineSharing:
    def __init__(self, hosts: HostLinks, pools: ModelPools, limits: Limits) -> None:
        self.has_news = False
        """Whether the next report should be sent now, because it lets the fleet run more calls."""
        self._summaries: dict[str, ModelSummary] = {}
        self._hosts = hosts
        self._pools = pools
        self._limits = limits
        self._demands: dict[str, dict[int, float]] = {}
        self._batch_demands: dict[str, float] = {}
        self._lacks_slots: dict[str, bool] = {}
        self._variant_demands: dict[str, dict[str, float]] = {}
        self._report_count = 0

    def update_claims(self, now: float) -> None:
        """Set what the next heartbeats tell the hosts."""
        self._hosts.claims = {pool.model: _build_claim(pool, now) for pool in self._pools}

    def handle_new_engine(self, engine: EngineHandle) -> None:
        summary = self._summaries.get(engine.spec.model, ModelSummary())
        self.has_news |= self._get_context_tokens(engine) > summary.context_tokens
        self.has_news |= not set(engine.spec.variants) <= set(summary.variants)

    def build_report(self, cell: int, now: float) -> ShardReport:
        self.has_news = False
        self._report_count += 1
        engines_by_model: defaultdict[str, list[EngineHandle]] = defaultdict(list)
        for engine in self._pools.iterate_engines():
            link = self._hosts.by_incarnation[engine.incarnation]
            if is_responsive(link) and not self._pools.quarantine.has_engine(engine.spec.name):
                engines_by_model[engine.spec.model].append(engine)
        if self._pools.first.model:
            active = self._pools.list_active()  # A retired model's calls can need a loan.
            pools = [pool for pool in self._pools if pool in active or pool.engines.usable]
            self._demands = {
                p.model: self._average_demands(p, engines_by_model[p.model]) for p in pools
            }
        else:  # The shard that names the fleet's model needs an engine of it.
            self._demands = {model: {} for model in (ANY_MODEL, *engines_by_model)}
        reports = {
            model: PoolReport(
                list(map(self._describe_engine, engines_by_model[model])),
                demands,
                batch_demand=self._batch_demands.get(model, 0.0),
                lacks_slots=self._lacks_slots.get(model, False),
            )
            for model, demands in self._demands.items()
            if engines_by_model[model] or not self._pools.is_attaching(now)
        }
        for pool in self._pools.list_active():
            if pool.engines.variants and (report := reports.get(pool.model)):
                report.former_variants = pool.engines.variants.list_former_names(now)
                if engines := engines_by_model[pool.model]:
                    report.variant_needs = self._count_variant_needs(pool, engines)
        return ShardReport((cell, self._hosts.shard), reports)

    def apply_reply(self, reply: BalancerReply, cell: int, now: float) -> None:
        self._summaries = {ANY_MODEL: next(iter(reply.models.values()), ModelSummary())}
        self._summaries |= reply.models
        for pool in self._pools:
            pool.engines.set_fleet(self._summaries.get(pool.model, ModelSummary()), now)
        orders = [order for order in reply.orders if order.shard == (cell, self._hosts.shard)]
        engines = {item.spec.name: item for item in self._pools.iterate_engines()} if orders else {}
        for order in orders:
            if (engine := engines.get(order.engine_name)) is not None:
                index, link = engine.spec.engine, self._hosts.by_incarnation[engine.incarnation]
                if order.target is None:
                    self._hosts.add_command(link, DetachEngine(index))
                else:
                    self._hosts.add_command(
                        link, AttachEngine(index, order.target, order.is_primary)
                    )

    def _describe_engine(self, engine: EngineHandle) -> AttachedEngine:
        spec = engine.spec
        return AttachedEngine(
            spec.name,
            self._hosts.by_incarnation[engine.incarnation].host,
            spec.cell,
            spec.speed if spec.confidence >= MIN_CONFIDENCE else None,
            self._get_context_tokens(engine),
            spec.is_server,
            engine.share.is_borrowed,
            spec.variants,
            spec.is_server and spec.context_tokens is None,
            tuple(spec.missing_capabilities),
            spec.can_add_variants,
        )

    def _get_context_tokens(self, engine: EngineHandle) -> int:
        return int(min(get_context_length(engine.spec), self._limits.context_tokens))

    def _average_demands(self, pool: ModelPool, engines: list[EngineHandle]) -> dict[int, float]:
        """Return the demands of the interactive calls, and update the report's other loads."""
        calls, weight = _sample_scheduled_calls(pool, self._report_count)
        previous = self._demands.get(pool.model, {})
        batch_calls = [call for call in calls if call.program.record.is_batch]
        self._batch_demands[pool.model] = _average(
            weight * self._count_engines(batch_calls, engines) if engines else 0.0,
            self._batch_demands.get(pool.model, 0.0),
        )
        calls = [call for call in calls if not call.program.record.is_batch]
        slot_count = sum(item.spec.max_num_seqs * item.share.fraction for item in engines)
        self._lacks_slots[pool.model] = weight * len(calls) > slot_count
        # From 0, the average would let other shards borrow the engines of a new owner's backlog.
        return {
            tokens: _average(weight * demand, previous.get(tokens, weight * demand))
            for tokens, demand in self._measure_demands(calls, engines).items()
        }

    def _count_variant_needs(self, pool: ModelPool, engines: list[EngineHandle]) -> dict[str, int]:
        calls_by_variant: defaultdict[str, list[OpenCall]] = defaultdict(list)
        calls, weight = _sample_scheduled_calls(pool, self._report_count)
        for call in calls:
            if call.record.variant:
                calls_by_variant[call.record.variant] += [call] * weight
        for call in pool.runnable_calls.suspended_calls:
            if call.record.variant:
                calls_by_variant[call.record.variant].append(call)
        previous, demands = self._variant_demands.get(pool.model, {}), {}
        for name in sorted(previous.keys() | calls_by_variant.keys()):
            demand = self._count_engines(calls_by_variant[name], engines)
            demand = _average(demand, previous.get(name, 0.0))
            if demand > MIN_VARIANT_DEMAND:
                demands[name] = demand
        self._variant_demands[pool.model] = demands
        return {name: math.ceil(demand) for name, demand in demands.items()}

    def _measure_demands(
        self, calls: list[OpenCall], engines: list[EngineHandle]
    ) -> dict[int, float]:
        demands, shorter_tokens = {}, 0
        lengths = sorted(set(map(self._get_context_tokens, engines)))
        for tokens in lengths:
            if shorter_tokens:
                calls = [c for c in calls if compute_needed_tokens(c, lengths[-1]) > shorter_tokens]
                engines = [item for item in engines if self._get_context_tokens(item) >= tokens]
            demands[tokens if shorter_tokens else 0] = self._count_engines(calls, engines)
            shorter_tokens = tokens
        return demands

    def _count_engines(self, calls: list[OpenCall], engines: list[EngineHandle]) -> float:
        """Return how many engines like `engines` it takes to run all `calls` at once."""
        max_call_count = FULL_LIMIT_SHARE * self._limits.active_programs_per_engine
        call_count = fmean(min(item.spec.max_num_seqs, max_call_count) for item in engines)
        cache_tokens = FULL_CACHE_SHARE * fmean(item.spec.cache_tokens for item in engines)
        return max(
            len(calls) / call_count, sum(call.prompt_tokens for call in calls) / cache_tokens
        )


def _average(demand: float, previous_average: float) -> float:
    return DEMAND_WEIGHT * demand + (1 - DEMAND_WEIGHT) * previous_average


def _build_claim(pool: ModelPool, now: float) -> PoolClaim:
    engine_count = len(pool.engines.usable)
    interactive_count, batch_count = pool.policy.claim_slots(now)
    return PoolClaim(
        (interactive_count + batch_count) / max(engine_count, 1),
        max(pool.engines.fleet.engine_count, engine_count),
        batch_count / max(engine_count, 1),
    )


def _sample_scheduled_calls(pool: ModelPool, report_count: int) -> tuple[list[OpenCall], int]:
    """Return calls, and for how many each one stands. The programs take turns in the sample."""
    stride = 1 + pool.open_call_count // MAX_SAMPLED_CALL_COUNT
    calls = [
        call
        for member, program in islice(pool.members.items(), report_count % stride, None, stride)
        if member.runnable_count
        for call in program.open_calls.values()
        if call.member is member and call.phase in _RUNNABLE_PHASES
    ]
    return calls, stride
