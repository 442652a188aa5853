"""A shard's pools by model. Only the model table adds or retires a model; no engine does."""

import logging
import math
from collections.abc import Iterator, Mapping

from plas.policy.heap import KeyedHeap
from plas.protocol.models import ModelEntry, ModelTable, find_model
from plas.protocol.settings import TenantSettings
from plas.scheduler.log.replay import Replay
from plas.scheduler.pools.pool import ModelPool, PoolContext
from plas.scheduler.pools.recent_maximum import RecentMaximum
from plas.scheduler.pools.variants import RESTART_TIMEOUT_S
from plas.scheduler.state.entities import EngineHandle, OpenCall, PoolMember, Program
from plas.scheduler.state.quarantine import Quarantine
from plas.scheduler.state.records import PoolRecord

ATTACH_GRACE_S = 0.5
"""Wall seconds after a takeover for which queued calls wait for the known hosts to attach, so that
they do not all go to the first one."""
ATTACH_TIMEOUT_S = 1.0
"""Wall seconds after a takeover in which a pool without engines still admits new programs."""
ENGINE_START_TIMEOUT_S = 30.0
"""The same after a retired model is served again, when `plas up` starts its engines."""
RETIRED_ENGINE_TIMEOUT_S = 60.0
"""Wall seconds for which the calls of a retired model wait while it has no engine."""
DEFAULT_TENANT_SETTINGS = TenantSettings()

logger = logging.getLogger(__name__)


class ModelPools:
    def __init__(
        self,
        context: PoolContext,
        replay: Replay,
        is_takeover: bool,
        now: float,
        quarantine: Quarantine,
    ) -> None:
        self.quarantine = quarantine
        self._excluded_names: set[str] = set()
        """The engines that are not enrolled because of `quarantine`."""
        self.by_model: dict[str, ModelPool] = {}
        self.table: ModelTable | None = None
        """Without one, as in a simulation, the first engine names the only model."""
        self._context = context
        self._tenants: tuple[Mapping[str, TenantSettings], float] = {}, 1.0
        self.min_token_share = 0.0
        self._attach_deadline = now + is_takeover * ATTACH_TIMEOUT_S * context.time_scale
        self._holds_calls_until = now + ATTACH_GRACE_S * context.time_scale
        self._holds_calls = bool(replay.snapshots)
        self._engine_count = RecentMaximum(RESTART_TIMEOUT_S * context.time_scale)
        # The previous owner's engines have sufficed for its live programs.
        engine_count = math.ceil(len(replay.snapshots) / context.limits.live_programs_per_engine)
        self._engine_count.record_value(engine_count, now)
        for record in replay.list_pools():
            self._add_pool(record, now)
        self.first = self.ensure_pool(replay.shard.model if replay.shard else "", now)
        """The pool of the fleet's first model, which a record without a model means."""
        self._listed = {self.first.model: self.first}
        """The pools that take engines: those of the table's served and retired models."""
        for model, state in replay.policy_states.items():
            self.by_model.get(model, self.first).policy.restore_state(state, now)

    def __iter__(self) -> Iterator[ModelPool]:
        return iter(self.by_model.values())

    def list_served(self) -> list[ModelPool]:
        return [pool for pool in self._listed.values() if pool.cancel_reason is None]

    def list_active(self) -> list[ModelPool]:
        """Return the served pools, and the retired ones that still have open calls."""
        pools = self._listed.values()
        return [pool for pool in pools if pool.cancel_reason is None or pool.open_call_count]

    def get_served(self, model: str) -> ModelPool | None:
        """Return the pool of a record's `model`, unless that model is retired or replaced."""
        pool = self._listed.get(model or self.first.model)
        return pool if pool is not None and pool.cancel_reason is None else None

    def resolve_name(self, name: str) -> ModelPool | None:
        """Return the pool that a request's `name` selects now, for a program that lacks a call."""
        if self.table is None:
            return self.first
        pools = [self.get_served(model.name) for model in self.table.models]
        values = [pool.engines.variants.get_availability(name) if pool else 0 for pool in pools]
        variants = [(name,) if 0 < value == max(values) else () for value in values]
        index = find_model(self.table.models, name, variants)
        return None if index is None else pools[index]

    def ensure_pool(self, model: str, now: float) -> ModelPool:
        if (pool := self.by_model.get(model)) is None:
            origin = self._context.usage.allocate_origin()
            pool = self._add_pool(PoolRecord(model, origin, None, 0, None), now)
        return pool

    def add_program(self, program: Program, now: float) -> None:
        """Give a program that becomes live to the policy of each model that it has called."""
        self._name_first_member(program)
        for model, member in program.members.items():
            self.ensure_pool(model, now).add_member(member, program, now)

    def remove_program(self, program: Program, now: float) -> None:
        for model, member in program.members.items():
            self.by_model[model].remove_member(member, now)

    def build_member(self, program: Program, model: str) -> PoolMember:
        """Return the program's member for `model`, or a new one that the program lacks so far."""
        self._name_first_member(program)
        if (member := program.members.get(model)) is None:
            last_engine = (program.inherited_engines or {}).get(model, "")
            member = PoolMember(program.tenant, program.program_id, model, last_engine=last_engine)
        return member

    def add_engine(self, engine: EngineHandle, now: float) -> None:
        spec = engine.spec
        if self.quarantine.has_engine(spec.name):
            self._excluded_names.add(spec.name)
            return
        if self.table is None and not self.first.model:
            self._name_first_pool(spec.model)
        if (pool := self._listed.get(spec.model)) is not None:
            pool.add_engine(engine, now)
            self._count_engines(now)  # The engine can fail before the next tick.
        elif self.first.model:
            logger.error(
                "engine %s gets no calls, because it serves the model %r and the fleet serves %s; "
                "add that model to the configuration",
                spec.name,
                spec.model,
                ", ".join(map(repr, self._listed)),
            )

    def iterate_engines(self) -> Iterator[EngineHandle]:
        """Yield the attached engines of every model, except draining ones."""
        for link in self._context.hosts.by_incarnation.values():
            yield from (engine for engine in link.engines.values() if not engine.is_draining)

    def apply_model_table(self, table: ModelTable, now: float) -> list[tuple[OpenCall, str]]:
        """Serve the models of `table`, and return the calls to cancel, each with its reason.

        While the first model has no name, the stored one remains.
        """
        former_names = {model.name for models in table.replaced_models for model in models}
        self.table, previous = table, self._listed
        if not self.first.model and table.models[0].name:
            self._name_first_pool(table.models[0].name)
            previous = {}
        pools = [self._apply_entry(model, now) for model in table.models]
        self.first, self._listed = pools[0], {pool.model: pool for pool in pools}
        for model in (former_names | previous.keys()) - self._listed.keys():
            reason = f"the fleet's model has changed from {model!r} to {self.first.model!r}"
            self.ensure_pool(model, now).cancel_reason = reason
        if self._listed.keys() != previous.keys():
            self._enrol_engines(now)
        return self.list_unservable_calls(0.0)

    def list_unservable_calls(self, elapsed_wall_s: float) -> list[tuple[OpenCall, str]]:
        """Return the calls of replaced models, and of retired ones whose engines are gone."""
        for pool in self:
            is_unserved = pool.cancel_reason and pool.open_call_count and not pool.engines.usable
            pool.unserved_s = pool.unserved_s + elapsed_wall_s if is_unserved else 0.0
        return [
            (call, pool.cancel_reason)
            for pool in self
            if pool.cancel_reason is not None and pool.open_call_count
            if pool.model not in self._listed or pool.unserved_s >= RETIRED_ENGINE_TIMEOUT_S
            for member, program in pool.members.items()
            for call in program.open_calls.values()
            if call.member is member
        ]

    def set_tenants(
        self, tenants: Mapping[str, TenantSettings], shard_share: float, now: float
    ) -> None:
        """Each model has the whole of a tenant's limits. See `TenantLimits.replace_settings`."""
        self._tenants = tenants, shard_share
        for pool in self:
            self._configure_tenants(pool, now)

    def get_tenant_settings(self, tenant: str) -> TenantSettings:
        return self._tenants[0].get(tenant, DEFAULT_TENANT_SETTINGS)

    def tick(self, now: float) -> None:
        if not all(map(self.quarantine.has_engine, self._excluded_names)):
            self._excluded_names.clear()
            self._enrol_engines(now)
        for pool in self:
            pool.tick(now)
        self._count_engines(now)

    def compute_max_live_count(self, now: float) -> float:
        """Return the capacity for live programs. An engine that has recently left still counts."""
        if self.is_attaching(now):  # The engine count still understates the capacity.
            return math.inf
        engine_count = max(self._engine_count.get_maximum(), 1)
        return self._context.limits.live_programs_per_engine * engine_count

    def postpone_attachment(self, delay_s: float) -> None:
        """Hosts can attach only after the takeover's last step, which has ended `delay_s` late."""
        self._attach_deadline += delay_s
        self._holds_calls_until += delay_s
        for pool in self:
            pool.expects_engines_until += delay_s

    def is_attaching(self, now: float) -> bool:
        """Return whether the engines of the previous owner may still be about to attach."""
        return now < self._attach_deadline

    def schedule(self, now: float) -> None:
        if self._holds_calls:
            links = self._context.hosts.by_incarnation.values()
            if now >= self._holds_calls_until or (links and all(k.received_count for k in links)):
                self._holds_calls = False
        for pool in self.by_model.values():
            if not self._holds_calls:
                pool.runnable_calls.release_held_calls(now)
            pool.policy.schedule(now)

    def _count_engines(self, now: float) -> None:
        self._engine_count.record_value(sum(len(pool.engines.usable) for pool in self), now)

    def _add_pool(self, record: PoolRecord, now: float) -> ModelPool:
        pool = self.by_model[record.model] = ModelPool(record, self._context, now)
        pool.expects_engines_until = self._attach_deadline
        if self._holds_calls:
            pool.runnable_calls.held_calls = KeyedHeap()
        self._configure_tenants(pool, now)
        return pool

    def _configure_tenants(self, pool: ModelPool, now: float) -> None:
        pool.tenant_limits.replace_settings(*self._tenants, self.min_token_share, now)
        pool.policy.set_tenants(self._tenants[0])

    def _apply_entry(self, model: ModelEntry, now: float) -> ModelPool:
        pool = self.ensure_pool(model.name, now) if model.name else self.first
        if pool.cancel_reason is not None and not model.is_retired:
            pool.expects_engines_until = now + ENGINE_START_TIMEOUT_S * self._context.time_scale
        pool.cancel_reason = f"the model {model.name!r} is retired" if model.is_retired else None
        return pool

    def _enrol_engines(self, now: float) -> None:
        for engine in list(self.iterate_engines()):
            if not engine.is_enrolled:
                self.add_engine(engine, now)
            elif engine.spec.model not in self._listed:
                engine.is_enrolled = False
                self.by_model[engine.spec.model].remove_engine(engine, now)

    def _name_first_pool(self, model: str) -> None:
        """The pool can already have programs, since release 0.1.0 stored no model."""
        pool = self.by_model[model] = self.by_model.pop("")
        pool.model, self._listed = model, {model: pool}
        pool.usage.set_model(model)
        for program in pool.members.values():
            self._name_first_member(program)

    def _name_first_member(self, program: Program) -> None:
        if "" in program.members and self.first.model:
            member = program.members.pop("")
            member.model = self.first.model
            program.members = {member.model: member} | program.members
