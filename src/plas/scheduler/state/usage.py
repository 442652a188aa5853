"""A shard's durable totals per tenant. The commit that settles work also logs its totals."""

from collections import Counter, defaultdict
from collections.abc import Container
from copy import copy

from msgspec.structs import replace

from plas.protocol.calls import Call
from plas.protocol.engines import Finished
from plas.protocol.usage import (
    DAY_S,
    GetUsage,
    GetUsageHistory,
    MergeUsage,
    ShardUsage,
    TenantUsage,
    UsageCursor,
    UsageRecord,
    select_latest,
)
from plas.scheduler.state.commits import CommitQueue
from plas.scheduler.state.records import UnreportedAttempt

PAGE_LENGTH = 2000
"""In records. Each `HISTORY_BYTES_PER_RECORD` of a history count as another one."""
HISTORY_BYTES_PER_RECORD = 256

UsageKey = tuple[int, str]
"""The `origin` and `tenant` of a `UsageRecord`."""


def compute_charge_us(report: Finished, ceiling_us: int) -> int:
    """Return an upper bound of the work of an attempt with `ceiling_us`."""
    # The bound of a server's recomputes can pass the ceiling before the next grant arrives.
    min_charge_us = ceiling_us if report.outcome == "lost" else 0
    return max(min_charge_us, report.service_us + report.unconfirmed_service_us)


class UsageTotals:
    def __init__(
        self,
        last_origin: int,
        records: dict[UsageKey, UsageRecord],
        commits: CommitQueue,
        owner_id: int = 0,
    ) -> None:
        """`owner_id` is that of a `UsageCursor`."""
        self.last_origin = last_origin
        """The shard's models have consecutive origins up to this one."""
        self.records = records
        self.unreported_attempts: dict[int, UnreportedAttempt] = {}
        """By attempt ID. They are logged, so that the next owner counts their last reports."""
        self.day = 0
        """The current `UsageRecord.day`."""
        self._pools: dict[int, PoolUsage] = {}
        self._commits = commits
        self._owner_id = owner_id
        self.call_counts = Counter[int]()
        """By origin."""
        self._ordered_records: list[UsageRecord] = []
        self._by_tenant: defaultdict[str, list[UsageRecord]] = defaultdict(list)
        self._first_records: dict[int, UsageRecord] = {}
        """By origin, whose records all have one model."""
        for record in records.values():
            self._index_record(record)

    def set_time(self, unix_time_s: float) -> None:
        self.day = int(unix_time_s // DAY_S)

    def allocate_origin(self) -> int:
        self.last_origin += 1
        return self.last_origin

    def add_pool(self, origin: int, model: str) -> "PoolUsage":
        pool = self._pools[origin] = PoolUsage(self, origin)
        pool.set_model(model)
        return pool

    def add_last_report(self, report: Finished) -> None:
        """Count the rest of the work of one of the `unreported_attempts`."""
        if (item := self.unreported_attempts.pop(report.attempt_id, None)) is not None:
            counted_us = item.attempt.service_us
            charge_us = compute_charge_us(report, item.attempt.ceiling_us) - counted_us
            self._pools[item.usage_origin].add_service(
                item.tenant,
                max(0, report.service_us - counted_us),
                max(0, charge_us),
                item.is_batch,
            )

    def expire_unreported_attempts(self, incarnation: int, held_ids: Container[int] = ()) -> None:
        """The host `incarnation` will report only the attempts with `held_ids`."""
        for attempt_id, item in list(self.unreported_attempts.items()):
            if item.attempt.incarnation == incarnation and attempt_id not in held_ids:
                del self.unreported_attempts[attempt_id]
                self._pools[item.usage_origin].add_service(
                    item.tenant, 0, item.attempt.ceiling_us - item.attempt.service_us, item.is_batch
                )

    def merge(self, records: list[UsageRecord]) -> None:
        """Keep the totals of other shards. Repeating a merge changes nothing."""
        for record in records:
            key = record.origin, record.tenant
            stored = self.mark_changed(key, record.model)
            latest = select_latest(stored, record)
            self.call_counts[record.origin] += latest.usage.call_count - stored.usage.call_count
            stored.usage, stored.day, stored.history = latest.usage, latest.day, latest.history
            stored.model = record.model
            self._commits.transaction.usage_history_keys.add(key)

    def build_reply(self, request: GetUsage) -> ShardUsage:
        """Return the current totals, which later and uncommitted work does not change."""
        reply = ShardUsage(request.request_id, [])
        if isinstance(request, MergeUsage):
            records = [self.records[item.origin, item.tenant] for item in request.records]
        elif not isinstance(request, GetUsageHistory):
            records = self._ordered_records
        elif request.counts_calls:
            records = [
                UsageRecord(origin, "", TenantUsage(self.call_counts[origin]), record.model)
                for origin, record in self._first_records.items()
            ]
        elif request.tenant is not None:
            records = self._by_tenant.get(request.tenant, [])
        else:
            records, reply.next_cursor = self._select_page(request)
        has_history = isinstance(request, GetUsageHistory) and not request.omits_history
        reply.records = [
            replace(item, usage=copy(item.usage), history=item.history if has_history else b"")
            for item in records
        ]
        return reply

    def _select_page(
        self, request: GetUsageHistory
    ) -> tuple[list[UsageRecord], UsageCursor | None]:
        records = self._ordered_records
        if request.cursor is None:
            return records, None
        owner_id, index = request.cursor
        start = end = index if owner_id == self._owner_id else 0
        length = 0
        while end < len(records) and length < PAGE_LENGTH:
            history_bytes = 0 if request.omits_history else len(records[end].history)
            length += 1 + history_bytes // HISTORY_BYTES_PER_RECORD
            end += 1
        return records[start:end], (self._owner_id, end) if end < len(records) else None

    def _index_record(self, record: UsageRecord) -> None:
        self._ordered_records.append(record)
        self._by_tenant[record.tenant].append(record)
        self._first_records.setdefault(record.origin, record)
        self.call_counts[record.origin] += record.usage.call_count

    def start_day(self, record: UsageRecord) -> None:
        record.start_day(self.day)
        self._commits.transaction.usage_history_keys.add((record.origin, record.tenant))

    def mark_changed(self, key: UsageKey, model: str) -> UsageRecord:
        """Return the record that the next commit logs. A new one gets `model`."""
        record = self.records.get(key)
        if record is None:
            record = self.records[key] = UsageRecord(*key, TenantUsage(), model)
            self._index_record(record)
        self._commits.transaction.usage[key] = record
        return record


class PoolUsage:
    """Counts the shard's own work in one model."""

    def __init__(self, totals: UsageTotals, origin: int) -> None:
        self.totals = totals
        self.origin = origin
        self._model = ""

    def set_model(self, name: str) -> None:
        """Totals without a model get the first one that has a name."""
        self._model = name
        for key, record in self.totals.records.items():
            if name and not record.model:
                self.totals.mark_changed(key, name).model = name

    def add_call(self, tenant: str, result: Call) -> None:
        """Count a call that has ended, unless it ended before any output."""
        if result.status == "completed" or result.output_tokens:
            usage = self._prepare_totals(tenant)
            usage.call_count += 1
            self.totals.call_counts[self.origin] += 1
            usage.prompt_tokens += result.prompt_tokens
            usage.cached_tokens += result.cached_tokens
            usage.output_tokens += result.output_tokens
            if result.is_batch:
                usage.batch_call_count += 1
                usage.batch_prompt_tokens += result.prompt_tokens
                usage.batch_cached_tokens += result.cached_tokens
                usage.batch_output_tokens += result.output_tokens

    def add_service(
        self, tenant: str, service_us: int, charge_us: int, is_batch: bool = False
    ) -> None:
        """Count the reported `service_us` of work that cannot have exceeded `charge_us`."""
        if service_us or charge_us:
            usage = self._prepare_totals(tenant)
            usage.service_us += service_us
            usage.batch_service_us += service_us * is_batch
            usage.unreported_service_us += max(0, charge_us - service_us)

    def find_record(self, tenant: str) -> UsageRecord | None:
        return self.totals.records.get((self.origin, tenant))

    def set_bucket(self, tenant: str, token_count: float, tokens_per_s: float, now: float) -> None:
        record = self.totals.mark_changed((self.origin, tenant), self._model)
        record.bucket_tokens, record.bucket_updated_at = token_count, now
        record.bucket_tokens_per_s = tokens_per_s

    def _prepare_totals(self, tenant: str) -> TenantUsage:
        """Return the totals to which today's work is added."""
        record = self.totals.mark_changed((self.origin, tenant), self._model)
        if record.day != self.totals.day:
            self.totals.start_day(record)
        return record.usage
