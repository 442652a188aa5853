"""One model's share of a shard. Nothing in it waits for another model."""

from collections.abc import Iterable
from typing import cast

import msgspec

from plas.policy.interface import Dispatcher, PolicyFactory
from plas.protocol.settings import Limits, PolicySettings
from plas.protocol.statistics import Counters
from plas.scheduler.pools.attempts import Attempts
from plas.scheduler.pools.engines import PoolEngines, sum_speeds
from plas.scheduler.pools.runnable_calls import RunnableCalls
from plas.scheduler.pools.statistics import PoolStatistics
from plas.scheduler.pools.tenant_limits import TenantLimits
from plas.scheduler.state.commits import CommitQueue
from plas.scheduler.state.entities import EngineHandle, PoolMember, Program
from plas.scheduler.state.host_prompts import HostPrompts
from plas.scheduler.state.hosts import HostLinks
from plas.scheduler.state.records import PoolRecord
from plas.scheduler.state.retries import PoolOutcomes
from plas.scheduler.state.usage import UsageTotals


def sum_counters(parts: Iterable[Counters]) -> Counters:
    return Counters(*map(sum, zip(*map(msgspec.structs.astuple, parts), strict=True)))


class PoolContext(msgspec.Struct):
    """What the pools of a shard share."""

    settings: PolicySettings
    limits: Limits
    time_scale: float
    create_policy: PolicyFactory
    commits: CommitQueue
    hosts: HostLinks
    usage: UsageTotals
    host_prompts: HostPrompts
    has_store: bool


class ModelPool:
    def __init__(self, record: PoolRecord, context: PoolContext, now: float) -> None:
        settings, limits, time_scale = context.settings, context.limits, context.time_scale
        self.model = record.model
        self.cancel_reason: str | None = None
        """Set while the model is retired or replaced."""
        self.unserved_s = 0.0
        """The wall seconds for which the retired model has had open calls and no engine."""
        self.expects_engines_until = now
        """Until then, the pool admits new programs even without an engine."""
        self.outcomes = PoolOutcomes()
        self.members: dict[PoolMember, Program] = {}
        """The live programs that have called the model."""
        self.batch_member_count = 0
        self.open_call_count = self.open_batch_call_count = 0
        """Of `members`, so that the statistics need not visit them."""
        self.counters = Counters()
        self.statistics = PoolStatistics(self.counters, time_scale, now)
        self.usage = context.usage.add_pool(record.usage_origin, record.model)
        self.tenant_limits = TenantLimits(self.usage, now)
        self.engines = PoolEngines(record, context.hosts, limits, time_scale, now)
        self.attempts = Attempts(
            settings.grant_us,
            limits,
            context.commits,
            context.hosts,
            self.counters,
            self.usage,
            context.host_prompts,
            context.has_store,
            self.engines,
        )
        # A policy passes back only the calls and engines that it has received from the shard.
        self.policy = context.create_policy(settings, limits, cast(Dispatcher, self.attempts))
        self.runnable_calls = RunnableCalls(
            limits,
            context.commits,
            self.policy,
            self.attempts,
            self.engines,
            settings.promotion_threshold_s,
        )

    def build_record(self) -> PoolRecord:
        return PoolRecord(
            self.model,
            self.usage.origin,
            self.engines.had_servers,
            *self.engines.context_tokens.build_record(),
            self.engines.variants.logged_names,
            self.engines.variants.unloaded_names,
            self.engines.list_variant_contexts(),
            self.engines.capabilities.list_contexts(),
        )

    def expects_service(self, now: float) -> bool:
        """Return whether a new program would have an engine."""
        engines = self.engines
        return engines.can_serve() or engines.expects_loan(now) or now < self.expects_engines_until

    def add_engine(self, engine: EngineHandle, now: float) -> None:
        engine.is_enrolled = True
        self.engines.add_engine(engine, now)
        self.policy.add_engine(engine, now)
        self.runnable_calls.suspend_oversized_calls(self.members, now)

    def remove_engine(self, engine: EngineHandle, now: float) -> None:
        self.engines.remove_engine(engine, now)
        self.attempts.transfers.remove_engine(engine)
        self.policy.remove_engine(engine, now)
        self.runnable_calls.suspend_oversized_calls(self.members, now)

    def add_member(self, member: PoolMember, program: Program, now: float) -> None:
        self.members[member] = program
        self.batch_member_count += program.record.is_batch
        self.policy.add_program(program, member, now)

    def remove_member(self, member: PoolMember, now: float) -> None:
        program = self.members.pop(member)
        self.batch_member_count -= program.record.is_batch
        self.policy.remove_program(program, member, now)

    def count_open_calls(self, program: Program, member: PoolMember, change: int) -> None:
        member.open_call_count += change
        self.open_call_count += change
        if program.record.is_batch:
            self.open_batch_call_count += change

    def tick(self, now: float) -> None:
        self.engines.tick(now)
        self.runnable_calls.suspend_oversized_calls(self.members, now)
        self.runnable_calls.tick(now)
        self.statistics.tick(now, sum_speeds(self.engines.usable))
