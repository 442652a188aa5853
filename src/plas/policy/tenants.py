"""What a shard's policy knows about each tenant: its usage, its load and its weight."""

import heapq
import math
from collections.abc import Iterator, Mapping
from copy import copy
from operator import attrgetter

import msgspec

from plas.policy.priority import HISTORY_S
from plas.protocol.priority import FOREGROUND, PriorityClass
from plas.protocol.settings import TenantSettings

DEFAULT_SETTINGS = TenantSettings()
RECENT_S = 60.0
"""The time constant of the measurements of the present load."""
USAGE_S = 600.0
"""The time constant of the service that weights divide."""
UPDATE_STEP_COUNT = 2000
"""An `update` visits this many tenants per step."""
MAX_SAVED_TENANTS = 64
"""A shard's next owner gets the measurements of this many tenants."""
SHARE_S = 15.0
"""The time constant of the service by which queues order tenants."""
INITIAL_CALL_US = 50_000.0
CALL_WEIGHT = 1 / 16
"""The weight of the latest call in the moving average of a tenant's service per call."""
INITIAL_OUTPUT_TOKENS = 16_384.0
OUTPUT_WINDOW_TOKENS = 16_384
"""A tenant's typical output starts at the first value, and follows this many recent tokens."""
MAX_QUEUE_WAIT_S = 60.0
MAX_WEIGHT_RATIO = 1e4
"""A limit on relative weights keeps an engine's levels within their ranges."""
MAJORITY_SHARE = 1 / 3
MIN_MAJORITY_COUNT = 30
"""A tenant with this share of the recent programs, and this many, would set the service scale."""


class TenantLoad(msgspec.Struct, gc=False, array_like=True):
    """The inputs of admission, for one tenant or summed over several."""

    backlog_us: float = 0.0
    """The prefill work that waiting calls need to make progress, in the shard or in an engine."""
    growth_us: float = 0.0
    """The change of `backlog_us`, decaying over `RECENT_S`."""
    pending_us: float = 0.0
    """The expected service of new programs less the service given, decaying over `RECENT_S`."""
    foreground_us: float = 0.0
    """The service of foreground calls, decaying over `RECENT_S`."""
    rejected_us: float = 0.0
    """The expected service of programs that were rejected, decaying over `HISTORY_S`."""

    def add(self, other: "TenantLoad", factor: float = 1.0) -> "TenantLoad":
        """Return the sum of this load and `factor` times `other`."""
        return TenantLoad(
            self.backlog_us + factor * other.backlog_us,
            self.growth_us + factor * other.growth_us,
            self.pending_us + factor * other.pending_us,
            self.foreground_us + factor * other.foreground_us,
            self.rejected_us + factor * other.rejected_us,
        )


class SavedTenant(msgspec.Struct, array_like=True):
    load: TenantLoad
    usage_us: float
    usage_count: float
    admitted_count: float
    output_tokens: float = INITIAL_OUTPUT_TOKENS


class Tenant(msgspec.Struct, gc=False, eq=False):
    name: str
    settings: TenantSettings
    load: TenantLoad = msgspec.field(default_factory=TenantLoad)
    program_count: int = 0
    """The number of its programs in the shard's memory."""
    admitted_count: float = 0.0
    """The number of its new programs, decaying over `RECENT_S`."""
    young_program_count: float = 0.0
    """The same for its programs that make young calls, each of which counts once per `RECENT_S`."""
    usage_us: float = 0.0
    usage_count: float = 0.0
    """Its service and the number of its new programs, each decaying over `USAGE_S`."""
    usage_share: float = 0.0
    """Its share of all `usage_us` at the last measurement."""
    recent_us: float = 0.0
    """Its service, decaying over `SHARE_S`. A call counts as `call_us` until it ends."""
    call_us: float = INITIAL_CALL_US
    """The mean service of its recent calls."""
    output_tokens: float = INITIAL_OUTPUT_TOKENS
    """The mean of its recent outputs. Each counts by its length, as it does in a running batch."""
    completed_count: float = 0.0
    """The number of its completed calls, decaying over `SHARE_S`."""
    relative_weight: float = 1.0
    """Its weight over the mean of all weights, each of which counts by its tenant's usage."""
    is_flooding: bool = False
    queued_count: int = 0
    queued_young_count: int = 0
    """The last three belong to `policy.shares`."""
    bound_tokens: int = 0
    bound_output_tokens: int = 0
    """The prompts and the expected outputs of its bound calls."""
    waiting_us: int = 0
    """The cost of promoting each of its queued calls once, and of prefilling its bound calls."""
    measured_waiting_us: int = 0
    """The value of `waiting_us` that `load.backlog_us` includes."""

    def add_service(self, service_us: int, priority_class: PriorityClass) -> None:
        self.usage_us += service_us
        self.recent_us = max(self.recent_us + service_us - self.call_us, 0.0)
        self.call_us += CALL_WEIGHT * (service_us - self.call_us)
        self.load.pending_us -= service_us
        if priority_class is FOREGROUND:
            self.load.foreground_us += service_us

    def count_startable_calls(self) -> float:
        """Return how many calls its recent throughput starts within `MAX_QUEUE_WAIT_S`."""
        return MAX_QUEUE_WAIT_S * self.completed_count / SHARE_S

    def compute_weighted_service_us(self) -> float:
        return self.recent_us / self.settings.weight

    def compute_weighted_usage(self) -> float:
        """Return its recent service, or its backlog if that is larger, per unit of weight."""
        return max(self.usage_us, self.load.backlog_us) / self.settings.weight


class LightestRejection:
    """The tenant with the least weighted usage that a limit has recently rejected."""

    def __init__(self, duration_s: float) -> None:
        self._duration_s = duration_s
        self._tenant: Tenant | None = None
        self._expires_at = -math.inf

    def record_rejection(self, tenant: Tenant, now: float) -> None:
        if self.find_lighter_tenant(tenant, now) is None:
            self._tenant, self._expires_at = tenant, now + self._duration_s

    def find_lighter_tenant(self, tenant: Tenant, now: float) -> Tenant | None:
        """Return the rejected tenant if its weighted usage is below that of `tenant`."""
        if self._tenant is None or now >= self._expires_at:
            return None
        is_lighter = self._tenant.compute_weighted_usage() < tenant.compute_weighted_usage()
        return self._tenant if is_lighter else None


class _TenantSums(msgspec.Struct):
    """What an `update` has found in the tenants that it has visited."""

    load: TenantLoad = msgspec.field(default_factory=TenantLoad)
    heaviest: Tenant | None = None
    admitted_count: float = 0.0
    admitted_usage: float = 0.0
    usage_count: float = 0.0
    usage_us: float = 0.0
    weighted_us: float = 0.0
    total_weight: float = 0.0
    active_count: int = 0
    weights: set[float] = set()

    def add_tenants(self, tenants: list[Tenant]) -> None:
        total, min_count = self.load, math.exp(-USAGE_S / RECENT_S)
        max_usage = self.heaviest.compute_weighted_usage() if self.heaviest else -math.inf
        for tenant in tenants:
            load, weight, usage = (
                tenant.load,
                tenant.settings.weight,
                tenant.compute_weighted_usage(),
            )
            total.backlog_us += load.backlog_us
            total.growth_us += load.growth_us
            total.pending_us += load.pending_us
            total.foreground_us += load.foreground_us
            total.rejected_us += load.rejected_us
            if usage > max_usage:
                self.heaviest, max_usage = tenant, usage
            self.admitted_count += tenant.admitted_count
            self.admitted_usage += tenant.admitted_count * usage
            self.usage_count += tenant.usage_count
            self.usage_us += tenant.usage_us
            self.weighted_us += tenant.usage_us * weight
            self.total_weight += weight if tenant.program_count else 0.0
            self.active_count += tenant.program_count + tenant.admitted_count > min_count
            self.weights.add(weight)


class Tenants:
    def __init__(self) -> None:
        self.by_name: dict[str, Tenant] = {}
        self.total = TenantLoad()
        """The sum of all loads at the last `update`, and of the programs admitted since."""
        self.heaviest_load = TenantLoad()
        """The part of `total` that belongs to the tenant with the highest weighted usage."""
        self.admitted_count = 0.0
        """The sum of the tenants' `admitted_count` at the last `update`."""
        self.mean_usage = 0.0
        """The tenants' mean weighted usage at the last `update`. Each counts `admitted_count`
        times, so a tenant that starts no programs has no effect."""
        self.unmeasured_us = 0.0
        """The expected service of the programs that were admitted since the last `update`."""
        self.total_weight = 1.0
        """The sum of the weights of the tenants that had a program at the last `update`."""
        self.mean_output_tokens = INITIAL_OUTPUT_TOKENS
        """The moving average over all completed calls."""
        self.has_weights = False
        """Whether the tenants' weights differ."""
        self._active_count = 0
        """The number of those tenants, and of others that have started one within `USAGE_S`."""
        self._usage_count = 0.0
        self._recent_count = 0.0
        """The new programs of all tenants, forgotten ones included, decaying over `RECENT_S`."""
        self._heaviest: Tenant | None = None
        self._max_usage = 0.0
        self._program_service_us = 0.0
        self._settings: Mapping[str, TenantSettings] = {}

    def replace_settings(self, settings: Mapping[str, TenantSettings]) -> None:
        self._settings = settings
        for name, tenant in self.by_name.items():
            tenant.settings = settings.get(name, DEFAULT_SETTINGS)

    def ensure_tenant(self, name: str) -> Tenant:
        if (tenant := self.by_name.get(name)) is None:
            tenant = self.by_name[name] = Tenant(name, self._settings.get(name, DEFAULT_SETTINGS))
        return tenant

    def save_state(self) -> dict[str, SavedTenant]:
        """Return the measurements of the `MAX_SAVED_TENANTS` tenants with the most usage."""
        items = heapq.nlargest(MAX_SAVED_TENANTS, self.by_name.items(), lambda i: i[1].usage_us)
        return {
            name: SavedTenant(
                tenant.load,
                tenant.usage_us,
                tenant.usage_count,
                tenant.admitted_count,
                tenant.output_tokens,
            )
            for name, tenant in items
        }

    def restore_state(self, saved: dict[str, SavedTenant]) -> None:
        for name, state in saved.items():
            tenant = self.ensure_tenant(name)
            tenant.load, tenant.admitted_count = state.load, state.admitted_count
            tenant.usage_us, tenant.usage_count = state.usage_us, state.usage_count
            tenant.output_tokens = state.output_tokens
            self._recent_count += state.admitted_count

    def record_admission(self, tenant: Tenant, is_retry: bool) -> None:
        service_us = self.estimate_program_us(tenant)
        if is_retry:
            tenant.load.rejected_us = max(tenant.load.rejected_us - service_us, 0.0)
        tenant.usage_count += 1
        self._usage_count += 1
        self._recent_count += 1
        tenant.admitted_count += 1
        tenant.load.pending_us += service_us
        self.total.pending_us += service_us
        self.unmeasured_us += service_us
        if tenant is self._heaviest:
            self.heaviest_load.pending_us += service_us

    def record_completion(self, tenant: Tenant, output_tokens: int) -> None:
        tenant.completed_count += 1
        weight = -math.expm1(-output_tokens / OUTPUT_WINDOW_TOKENS)
        tenant.output_tokens += weight * (output_tokens - tenant.output_tokens)
        self.mean_output_tokens += CALL_WEIGHT / 2 * (output_tokens - self.mean_output_tokens)

    def floods_others(self, tenant: Tenant) -> bool:
        return tenant.is_flooding and self.has_competition()

    def has_competition(self) -> bool:
        return self._active_count > 1

    def compute_share(self, tenant: Tenant) -> float:
        """Return the larger of its shares of the new programs and of the usage."""
        return max(tenant.admitted_count / (self._recent_count or 1), tenant.usage_share)

    def has_majority(self, tenant: Tenant) -> bool:
        return tenant.usage_count > max(MAJORITY_SHARE * self._usage_count, MIN_MAJORITY_COUNT)

    def clear_pending_service(self) -> None:
        if self.total.pending_us:
            self.total.pending_us = self.heaviest_load.pending_us = 0.0
            for tenant in self.by_name.values():
                tenant.load.pending_us = 0.0

    def record_rejection(self, tenant: Tenant) -> None:
        tenant.load.rejected_us += self.estimate_program_us(tenant)

    def compute_usage_ratio(self, tenant: Tenant) -> float:
        """Return the weighted usage of `tenant` over that of the heaviest tenant, at most 1."""
        if tenant is self._heaviest:
            return 1.0
        usage = tenant.compute_weighted_usage()
        return usage / self._max_usage if usage < self._max_usage else 1.0

    def compute_ratio_to_mean(self, tenant: Tenant) -> float:
        """Return the weighted usage of `tenant` over `mean_usage`, at most 1."""
        usage = tenant.compute_weighted_usage()
        return usage and usage / max(usage, self.mean_usage)

    def update(self, elapsed_s: float, overflow_us: float, program_us: float) -> Iterator[None]:
        """Age the measurements, forget idle tenants, and sum the loads of the rest.

        `overflow_us` is the cost of promoting the bound calls that exceed their engines' caches,
        and `program_us` is the mean service of a program. This yields between its steps.
        """
        self._program_service_us = program_us
        self._recent_count *= math.exp(-elapsed_s / RECENT_S)
        tenants, sums = list(self.by_name.values()), _TenantSums()
        token_us = overflow_us and overflow_us / (
            sum(map(attrgetter("bound_tokens"), tenants)) or 1
        )
        steps = [
            tenants[start : start + UPDATE_STEP_COUNT]
            for start in range(0, len(tenants), UPDATE_STEP_COUNT)
        ]
        for index, step in enumerate(steps):
            if index:
                yield
            sums.add_tenants(self._age_tenants(step, elapsed_s, token_us))
        self._apply_sums(sums)
        for index, step in enumerate(steps):
            if index:
                yield
            self._compare_weights(step, sums)

    def _age_tenants(
        self, tenants: list[Tenant], elapsed_s: float, token_us: float
    ) -> list[Tenant]:
        """Return those that are not forgotten."""
        share_decay, recent_decay, usage_decay, history_decay = (
            math.exp(-elapsed_s / duration_s)
            for duration_s in (SHARE_S, RECENT_S, USAGE_S, HISTORY_S)
        )
        remaining = []
        for tenant in tenants:
            load = tenant.load
            backlog_us = tenant.waiting_us + token_us * tenant.bound_tokens
            load.growth_us = recent_decay * load.growth_us + backlog_us - load.backlog_us
            load.backlog_us = backlog_us
            load.pending_us *= recent_decay
            load.foreground_us *= recent_decay
            load.rejected_us *= history_decay
            tenant.admitted_count *= recent_decay
            tenant.young_program_count *= recent_decay
            tenant.recent_us *= share_decay
            tenant.completed_count *= share_decay
            tenant.usage_us *= usage_decay
            tenant.usage_count *= usage_decay
            tenant.measured_waiting_us = tenant.waiting_us
            has_history = tenant.usage_us + load.rejected_us > self._program_service_us / 2
            if tenant.program_count or has_history:
                remaining.append(tenant)
            else:
                del self.by_name[tenant.name]
        return remaining

    def _apply_sums(self, sums: _TenantSums) -> None:
        self.unmeasured_us = 0.0
        self.total, self.admitted_count = sums.load, sums.admitted_count
        self._heaviest = heaviest = sums.heaviest
        self._max_usage = heaviest.compute_weighted_usage() if heaviest else 0.0
        self.heaviest_load = copy(heaviest.load) if heaviest else TenantLoad()
        self.mean_usage = sums.admitted_usage / (sums.admitted_count or 1)
        self._usage_count, self._active_count = sums.usage_count, sums.active_count
        self.total_weight = sums.total_weight or 1.0
        self.has_weights = len(sums.weights) > 1

    def _compare_weights(self, tenants: list[Tenant], sums: _TenantSums) -> None:
        for tenant in tenants:
            tenant.usage_share = tenant.usage_us / (sums.usage_us or 1)
            ratio = 1.0
            if sums.usage_us and self.has_weights:
                ratio = tenant.settings.weight * sums.usage_us / sums.weighted_us
            tenant.relative_weight = min(max(ratio, 1 / MAX_WEIGHT_RATIO), MAX_WEIGHT_RATIO)

    def estimate_program_us(self, tenant: Tenant) -> float:
        """Return the mean service of the tenant's programs. The shard's mean counts as one.

        Programs of the last `RECENT_S` do not count, because they have hardly been served.
        """
        program_count = tenant.usage_count - tenant.admitted_count + 1
        return (tenant.usage_us + self._program_service_us) / program_count
