"""A pool's share of each tenant's limits on new programs, which hold under every policy."""

import math
from collections.abc import Mapping

from plas.policy.interface import Rejection
from plas.policy.slots import RETRY_AFTER_S
from plas.protocol.calls import Call
from plas.protocol.settings import TenantSettings
from plas.protocol.usage import UsageRecord
from plas.scheduler.state.entities import PoolMember
from plas.scheduler.state.usage import PoolUsage

TOKEN_WINDOW_S = 60.0


class TenantLimits:
    """`tokens_per_minute` is a leaky bucket, whose level is logged with the tenant's usage."""

    def __init__(self, usage: PoolUsage, now: float) -> None:
        self.active_programs: dict[str, set[PoolMember]] = {}
        """By tenant, the programs with an open call whose dependencies are final."""
        self._usage = usage
        self._program_limits: dict[str, float] = {}
        self._tokens_per_s: dict[str, float] = {}
        for record in usage.totals.records.values():  # An earlier owner's clock can be ahead.
            record.bucket_updated_at = min(record.bucket_updated_at, now)

    def replace_settings(
        self,
        tenants: Mapping[str, TenantSettings],
        shard_share: float,
        min_token_share: float,
        now: float,
    ) -> None:
        """The shard gets `shard_share` of the fleet's programs.

        A shard that is being removed must keep its whole excess, at its former `min_token_share`.
        """
        self._program_limits = {
            tenant: settings.concurrent_programs * shard_share
            for tenant, settings in tenants.items()
            if settings.concurrent_programs
        }
        token_share = max(shard_share, min_token_share)
        tokens_per_s = {
            tenant: settings.tokens_per_minute * token_share / TOKEN_WINDOW_S
            for tenant, settings in tenants.items()
            if settings.tokens_per_minute and token_share
        }
        for tenant, rate in self._tokens_per_s.items():
            if tokens_per_s.get(tenant) != rate and self._usage.find_record(tenant):
                self.add_tokens(tenant, 0, now)  # The old rate applies until `now`.
        self._tokens_per_s = tokens_per_s

    def count_runnable_calls(self, member: PoolMember, change: int) -> None:
        """Add `change` to `member.runnable_count`."""
        member.runnable_count += change
        if (members := self.active_programs.get(member.tenant)) is None:
            members = self.active_programs[member.tenant] = set()
        if member.runnable_count:
            members.add(member)
        else:
            members.discard(member)
            if not members:
                del self.active_programs[member.tenant]

    def add_call(self, tenant: str, result: Call, now: float) -> None:
        """Count a call that has ended, unless no engine can have worked on it."""
        if tenant not in self._tokens_per_s:
            return
        was_aborted = result.attempt_count and result.status != "failed"
        if result.status == "completed" or result.output_tokens or was_aborted:
            self.add_tokens(tenant, result.prompt_tokens + result.output_tokens, now)

    def add_tokens(self, tenant: str, token_count: int, now: float) -> None:
        if rate := self._tokens_per_s.get(tenant):
            level = self._compute_level(tenant, now) + token_count
            self._usage.set_bucket(tenant, level, rate, now)

    def add_excess_tokens(self, records: list[UsageRecord], now: float) -> None:
        """Count the tokens by which a removed shard was over its share, before its first merge."""
        for record in records:
            duration_s = TOKEN_WINDOW_S + max(now - record.bucket_updated_at, 0.0)
            excess_tokens = int(record.bucket_tokens - record.bucket_tokens_per_s * duration_s)
            if (
                excess_tokens > 0
                and (record.origin, record.tenant) not in self._usage.totals.records
            ):
                self.add_tokens(record.tenant, excess_tokens, now)

    def check_new_program(
        self, tenant: str, now: float, reserved_count: int = 0
    ) -> Rejection | None:
        """`reserved_count` programs are accepted, and have no call yet."""
        program_count = len(self.active_programs.get(tenant, ())) + reserved_count
        if program_count >= self._program_limits.get(tenant, math.inf):
            return Rejection("tenant_program_limit", RETRY_AFTER_S)
        rate = self._tokens_per_s.get(tenant)
        if rate and (excess_s := self._compute_level(tenant, now) / rate - TOKEN_WINDOW_S) > 0:
            return Rejection("tenant_token_limit", excess_s)
        return None

    def _compute_level(self, tenant: str, now: float) -> float:
        if (record := self._usage.find_record(tenant)) is None:
            return 0.0
        rate = self._tokens_per_s[tenant]
        # A lower limit or share does not increase the time in which earlier tokens are amortized.
        token_count = record.bucket_tokens * rate / max(rate, record.bucket_tokens_per_s)
        return max(token_count - rate * (now - record.bucket_updated_at), 0.0)
