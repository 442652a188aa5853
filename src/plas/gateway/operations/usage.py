"""`GET /v1/usage`: each tenant's durable totals, in all, by model and by day."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Iterable
from datetime import date, timedelta
from itertools import chain
from typing import Any, cast
from urllib.parse import parse_qsl

import msgspec
from msgspec.structs import replace

from plas.gateway.context import Gateway
from plas.gateway.errors import build_request_error
from plas.gateway.http.exchange import Exchange, HttpError
from plas.gateway.identifiers import is_valid_id
from plas.gateway.operations.collection import (
    QueryCoalescer,
    build_usage_request,
    list_cell_shards,
    query_shards,
)
from plas.protocol.models import find_model
from plas.protocol.slots import ShardAddress
from plas.protocol.usage import (
    DAY_S,
    REPORTED_DAY_COUNT,
    GetUsage,
    ShardUsage,
    TenantUsage,
    UsageRecord,
    add_totals,
    remove_duplicates,
)
from plas.runtime.budget import CpuBudget

USAGE_TIMEOUT_S = 10.0
MAX_QUEUED_TENANTS = 32
"""Further tenants share one query for the totals of all."""
FILTER_NAMES = ("tenant", "model", "start_date", "end_date")
EPOCH = date(1970, 1, 1)


class ClassUsage(msgspec.Struct, kw_only=True):
    call_count: int
    prompt_tokens: int
    cached_tokens: int
    output_tokens: int
    service_us: int


class UsageCounters(ClassUsage, kw_only=True, omit_defaults=True):
    unreported_service_us: int
    batch: ClassUsage | None = None
    """The batch programs' part of the totals. It is omitted while they have none."""


class DayUsageBody(UsageCounters):
    date: date


class PeriodUsage(UsageCounters, kw_only=True):
    days: list[DayUsageBody] | None = None
    """The UTC days from `start_date` that had work. It is omitted without that parameter."""


class ModelUsageBody(PeriodUsage):
    model: str


class TenantUsageBody(PeriodUsage):
    tenant: str
    models: list[ModelUsageBody]


class UsageResponse(msgspec.Struct):
    tenants: list[TenantUsageBody]


class UsageApi:
    def __init__(self, gateway: Gateway) -> None:
        self._gateway = gateway
        self._tenant_queries = QueryCoalescer(self._collect_records)
        self._fleet_queries = QueryCoalescer(self._collect_records, is_serial=True)
        self._fleet_bodies = QueryCoalescer(self._build_fleet_body, is_serial=True)

    async def get_usage(self, exchange: Exchange) -> None:
        """Answer with exact totals or with 503, because a partial sum would be billed."""
        caller, is_operator = self._gateway.authenticator.identify_caller(exchange)
        filters = _parse_filters(exchange.query)
        if filters.get("tenant", caller) != caller:
            self._gateway.authenticator.check_operator(exchange)
        tenant, days = filters.get("tenant", None if is_operator else caller), _parse_days(filters)
        if tenant is None:
            body = await self._fleet_bodies.fetch_result((filters.get("model"), days))
        else:
            body = await self._build_body(tenant, filters.get("model"), days)
        if body is None:
            message = f"a shard did not report its usage within {USAGE_TIMEOUT_S:g} s"
            raise HttpError(503, "shards_unavailable", message, retry_after_s=1.0)
        exchange.respond(200, body)

    async def _build_body(self, tenant: str, model: str | None, days: range | None) -> bytes | None:
        if days is None and self._tenant_queries.count_queued_queries() >= MAX_QUEUED_TENANTS:
            records = await self._fleet_queries.fetch_result((False, None))
        else:
            records = await self._tenant_queries.fetch_result((days is not None, tenant))
        if records is None:
            return None
        self._check_model(model, records)
        body = _build_tenant_body(tenant, records.get(tenant, []), model, days)
        return msgspec.json.encode(UsageResponse([body]))

    async def _build_fleet_body(self, key: tuple[str | None, range | None]) -> bytes | None:
        """Requests share it, and only one is built at a time, since it can take 100 MB."""
        model, days = key
        if (records := await self._fleet_queries.fetch_result((days is not None, None))) is None:
            return None
        self._check_model(model, records)
        bodies, budget = [], CpuBudget()
        for name in sorted(records):
            body = _build_tenant_body(name, records[name], model, days)
            bodies.append(msgspec.Raw(msgspec.json.encode(body)))
            if budget.is_spent():
                await asyncio.sleep(0)
                budget = CpuBudget()
        return msgspec.json.encode({"tenants": bodies})

    def _check_model(self, name: str | None, records: dict[str, list[UsageRecord]]) -> None:
        """Calls count under their model's own name, so an alias would select nothing."""
        models = self._gateway.owners.slot_map.model_table.models
        if name is None or (index := find_model(models, name)) is None:
            return
        if models[index].name not in ("", name) and not any(
            record.model == name for record in chain.from_iterable(records.values())
        ):
            raise build_request_error(
                f"`model` {name!r} is an alias; usage counts under the model's own name, which is "
                f"now {models[index].name!r}"
            )

    async def has_usage(self, tenant: str) -> bool | None:
        """Return None if a shard does not answer."""
        records = await self._tenant_queries.fetch_result((False, tenant))
        return None if records is None else tenant in records

    async def _collect_records(
        self, key: tuple[bool, str | None]
    ) -> dict[str, list[UsageRecord]] | None:
        """Return them by tenant, or None if a shard does not answer. A resize repeats the query."""
        needs_history, tenant = key
        gateway = self._gateway
        request = build_usage_request(gateway, tenant, omits_history=not needs_history)
        while True:
            cells, records = (
                gateway.owners.slot_map.cells,
                defaultdict[str, list[UsageRecord]](list),
            )
            shards = list_cell_shards(gateway, None)
            have_answered = await asyncio.gather(
                *(self._read_pages(shard, request, records) for shard in shards)
            )
            if cells == gateway.owners.slot_map.cells:
                return records if all(have_answered) else None

    async def _read_pages(
        self, shard: ShardAddress, request: GetUsage, records: defaultdict[str, list[UsageRecord]]
    ) -> bool:
        """Add the shard's records to `records`. Return false if it does not answer."""
        while True:
            replies = await query_shards(self._gateway, [(shard, request)], USAGE_TIMEOUT_S)
            if (page := cast(ShardUsage | None, replies[shard])) is None:
                return False
            for record in page.records:
                records[record.tenant].append(record)
            if page.next_cursor is None:
                return True
            request = replace(request, cursor=page.next_cursor)


def _parse_filters(query: str) -> dict[str, str]:
    """An ignored filter would make a caller bill the whole total."""
    filters: dict[str, str] = {}
    for name, value in parse_qsl(query, keep_blank_values=True):
        if name not in FILTER_NAMES or name in filters:
            raise build_request_error(
                f"the query parameter {name!r} is unknown or repeated; "
                f"the filters are {', '.join(FILTER_NAMES)}"
            )
        if name in ("tenant", "model") and not is_valid_id(value):
            raise build_request_error(f"the query parameter `{name}` is not a valid ID")
        filters[name] = value
    return filters


def _parse_days(filters: dict[str, str]) -> range | None:
    """Return the selected values of `UsageRecord.day`, or None for the totals of all time."""
    if "start_date" not in filters and "end_date" not in filters:
        return None
    try:
        start = msgspec.convert(filters.get("start_date"), date)
        end = msgspec.convert(filters.get("end_date", date.max), date)
    except msgspec.ValidationError:
        message = "`start_date` and the optional `end_date` must be dates in the format YYYY-MM-DD"
        raise build_request_error(message) from None
    if end < start:
        raise build_request_error(f"`end_date` {end} is before `start_date` {start}")
    earliest = EPOCH + timedelta(time.time() // DAY_S - REPORTED_DAY_COUNT)
    if start < earliest:
        raise build_request_error(
            f"`start_date` must be {earliest} or later: usage by day is kept for "
            f"{REPORTED_DAY_COUNT} days"
        )
    return range((start - EPOCH).days, (end - EPOCH).days + 1)


def _sum_counters(totals: Iterable[TenantUsage]) -> dict[str, Any]:
    """Return the fields of `UsageCounters`."""
    counters = msgspec.structs.asdict(add_totals(totals))
    batch = {name: counters.pop(f"batch_{name}") for name in ClassUsage.__struct_fields__}
    return counters | {"batch": ClassUsage(**batch) if any(batch.values()) else None}


def _sum_period(items: list[tuple[int, TenantUsage]], has_days: bool) -> dict[str, Any]:
    """Return the fields of `PeriodUsage`."""
    fields = _sum_counters(totals for _, totals in items)
    if has_days:
        by_day = defaultdict(list)
        for day, totals in items:
            by_day[day].append(totals)
        fields["days"] = [
            DayUsageBody(EPOCH + timedelta(day), **_sum_counters(by_day[day]))
            for day in sorted(by_day)
        ]
    return fields


def _build_tenant_body(
    tenant: str, records: list[UsageRecord], model: str | None, days: range | None
) -> TenantUsageBody:
    by_model: dict[str, list[tuple[int, TenantUsage]]] = defaultdict(list)
    for record in remove_duplicates(records):
        if model in (None, record.model):
            by_model[record.model] += (
                [item for item in record.list_days() if item[0] in days]
                if days
                else [(0, record.usage)]
            )
    models = [
        ModelUsageBody(name, **_sum_period(items, bool(days)))
        for name, items in sorted(by_model.items())
        if items
    ]
    all_items = [item for items in by_model.values() for item in items]
    return TenantUsageBody(tenant, models, **_sum_period(all_items, bool(days)))
