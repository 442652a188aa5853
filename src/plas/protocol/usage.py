"""Durable totals of the work that each tenant has received, and the messages that carry them."""

from collections.abc import Iterable
from operator import sub

import msgspec
from msgspec.structs import astuple

from plas.protocol.base import Message, Reply

DAY_S = 86_400
REPORTED_DAY_COUNT = 92
STORED_DAY_COUNT = REPORTED_DAY_COUNT + 8
"""The slack is for owners whose clocks disagree on the date, which start a day twice."""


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


class UsageHistory(msgspec.Struct, array_like=True, gc=False):
    day_start: TenantUsage
    """The totals before the work of `UsageRecord.day`."""
    days: list[tuple[int, TenantUsage]] = []
    """The work of the latest earlier days that had any. They are limited by count and not by age,
    so that a wrong clock deletes nothing."""


_decode_history = msgspec.msgpack.Decoder(UsageHistory).decode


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
    day: int = 0
    """The UTC day of the latest work, since 1970. It is 0 for work before release 0.5.0."""
    history: bytes = b""
    """An encoded `UsageHistory`. The log omits it while it is that of the previous version."""

    def list_days(self) -> list[tuple[int, TenantUsage]]:
        """Return the stored days with their work. A day can occur more than once."""
        if not self.history:
            return []
        history = _decode_history(self.history)
        latest = TenantUsage(*map(sub, astuple(self.usage), astuple(history.day_start)))
        return [*history.days, (self.day, latest)]

    def start_day(self, day: int) -> None:
        history = UsageHistory(self.usage, self.list_days()[-STORED_DAY_COUNT:])
        self.day, self.history = day, msgspec.msgpack.encode(history)


def select_latest(first: UsageRecord, second: UsageRecord) -> UsageRecord:
    """Return the later of two versions of the record of one origin and tenant."""
    return max(first, second, key=lambda record: astuple(record.usage))


def remove_duplicates(records: Iterable[UsageRecord]) -> list[UsageRecord]:
    """Keep one version of each record: a removed shard and its heir report the same origins."""
    latest: dict[tuple[int, str], UsageRecord] = {}
    for record in records:
        key = record.origin, record.tenant
        latest[key] = select_latest(latest[key], record) if key in latest else record
    return list(latest.values())


def add_totals(totals: Iterable[TenantUsage]) -> TenantUsage:
    return TenantUsage(*map(sum, zip(*map(astuple, totals), strict=True)))


def sum_usage(records: Iterable[UsageRecord]) -> dict[str, TenantUsage]:
    """Return each tenant's totals. An origin that several shards report is counted once."""
    by_tenant: dict[str, list[TenantUsage]] = {}
    for record in remove_duplicates(records):
        by_tenant.setdefault(record.tenant, []).append(record.usage)
    return {tenant: add_totals(totals) for tenant, totals in by_tenant.items()}


UsageCursor = tuple[int, int]
"""An ID of the shard's owner, and an index into its records. Another owner starts at index 0."""
FIRST_USAGE_CURSOR: UsageCursor = 0, 0


class GetUsage(Message):
    """Ask for a `ShardUsage`."""

    request_id: int
    shard: int


class GetUsageHistory(GetUsage):
    """Ask for the records with their `history`, which other requests omit."""

    tenant: str | None = None
    """None stands for all tenants."""
    cursor: UsageCursor | None = None
    """If set, the reply for all tenants is one page. Pages can repeat a record."""
    omits_history: bool = False
    counts_calls: bool = False
    """Ask only for one record per origin, which has no tenant and the `call_count` of all."""


class MergeUsage(GetUsage):
    """Store the totals of a removed shard, and reply with a `ShardUsage` that has them."""

    records: list[UsageRecord]


class ShardUsage(Reply):
    records: list[UsageRecord]
    """`sum_usage` computes the fleet's totals from the records of all shards."""
    next_cursor: UsageCursor | None = None
    """Set if there is a further page."""
