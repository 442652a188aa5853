"""Durable totals of the work that each tenant has received."""

from collections.abc import Iterable

import msgspec


class TenantUsage(msgspec.Struct, array_like=True, gc=False):
    """Totals that never fall. A call counts once it is final, if it completed or has output."""

    call_count: int = 0
    prompt_tokens: int = 0
    cached_tokens: int = 0
    output_tokens: int = 0
    service_us: int = 0
    """The work that engines reported for closed attempts, without the grants of lost ones."""
    unreported_service_us: int = 0
    """An upper bound of the further work of those attempts."""
    batch_call_count: int = 0
    batch_prompt_tokens: int = 0
    batch_cached_tokens: int = 0
    batch_output_tokens: int = 0
    batch_service_us: int = 0
    """These five are the batch programs' parts of the first five totals."""


class UsageRecord(msgspec.Struct, array_like=True, gc=False):
    origin: int
    """A random ID of the shard that did the work. It stays the same if that shard is removed."""
    tenant: str
    usage: TenantUsage
    model: str = ""
    """A shard takes another origin when its model changes. Empty in records of release 0.2.0."""
    bucket_tokens: float = 0.0
    bucket_updated_at: float = 0.0
    """The tokens that count towards `tokens_per_minute` at a model time, in the log of `origin`."""
    bucket_tokens_per_s: float = 0.0
    """The shard's share of the limit at `bucket_updated_at`."""


def select_latest(first: TenantUsage, second: TenantUsage) -> TenantUsage:
    """Return the later of two versions of the totals of one origin and tenant."""
    return max(first, second, key=msgspec.structs.astuple)


def sum_usage(records: Iterable[UsageRecord]) -> dict[str, TenantUsage]:
    """Return each tenant's totals. An origin that several shards report is counted once."""
    by_tenant: dict[str, dict[int, TenantUsage]] = {}
    for record in records:
        by_origin = by_tenant.setdefault(record.tenant, {})
        previous = by_origin.get(record.origin, record.usage)
        by_origin[record.origin] = select_latest(previous, record.usage)
    return {
        tenant: TenantUsage(
            *map(sum, zip(*map(msgspec.structs.astuple, by_origin.values()), strict=True))
        )
        for tenant, by_origin in by_tenant.items()
    }
