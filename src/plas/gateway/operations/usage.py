"""`GET /v1/usage`: each tenant's durable totals, in all and by model."""

from collections.abc import Iterable
from typing import Any
from urllib.parse import parse_qsl

import msgspec

from plas.gateway.context import Gateway
from plas.gateway.errors import build_request_error
from plas.gateway.http.exchange import Exchange, HttpError
from plas.gateway.identifiers import is_valid_id
from plas.gateway.operations.collection import QueryCoalescer, collect_usage
from plas.protocol.usage import TenantUsage, UsageRecord, sum_usage

USAGE_TIMEOUT_S = 10.0
FILTER_NAMES = ("tenant", "model")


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


class ModelUsageBody(UsageCounters):
    model: str


class TenantUsageBody(UsageCounters):
    tenant: str
    models: list[ModelUsageBody]


class UsageResponse(msgspec.Struct):
    tenants: list[TenantUsageBody]


class UsageApi:
    def __init__(self, gateway: Gateway) -> None:
        self._gateway = gateway
        self._queries = QueryCoalescer(self._collect_records)

    async def get_usage(self, exchange: Exchange) -> None:
        """Answer with exact totals or with 503, because a partial sum would be billed."""
        tenant, is_operator = self._gateway.authenticator.identify_caller(exchange)
        filters = _parse_filters(exchange.query)
        if filters.get("tenant", tenant) != tenant:
            self._gateway.authenticator.check_operator(exchange)
        records = await self._queries.fetch_result(None)
        if records is None:
            message = f"a shard did not report its usage within {USAGE_TIMEOUT_S:g} s"
            raise HttpError(503, "shards_unavailable", message, retry_after_s=1.0)
        is_whole_fleet = is_operator and "tenant" not in filters
        tenants = [
            _build_tenant_body(name, _select_model(records.get(name, []), filters.get("model")))
            for name in (sorted(records) if is_whole_fleet else [filters.get("tenant", tenant)])
        ]
        exchange.respond(200, msgspec.json.encode(UsageResponse(tenants)))

    async def _collect_records(self, _key: None) -> dict[str, list[UsageRecord]] | None:
        """Return them by tenant, or None if a shard does not answer. A resize repeats the query."""
        while True:
            cells = self._gateway.owners.slot_map.cells
            replies = (await collect_usage(self._gateway, None, USAGE_TIMEOUT_S)).values()
            if cells == self._gateway.owners.slot_map.cells:
                break
        if None in replies:
            return None
        records: dict[str, list[UsageRecord]] = {}
        for record in (record for reply in replies if reply for record in reply.records):
            records.setdefault(record.tenant, []).append(record)
        return records


def _parse_filters(query: str) -> dict[str, str]:
    """An ignored filter, such as a time range, would make a caller bill the whole total."""
    filters: dict[str, str] = {}
    for name, value in parse_qsl(query, keep_blank_values=True):
        if name not in FILTER_NAMES or name in filters:
            raise build_request_error(
                f"the query parameter {name!r} is unknown or repeated; the totals cover all time, "
                "and the filters are one `tenant` and one `model`"
            )
        if not is_valid_id(value):
            raise build_request_error(f"the query parameter `{name}` is not a valid ID")
        filters[name] = value
    return filters


def _select_model(records: list[UsageRecord], model: str | None) -> list[UsageRecord]:
    return [record for record in records if model in (None, record.model)]


def _build_tenant_body(tenant: str, records: list[UsageRecord]) -> TenantUsageBody:
    def sum_counters(selected: Iterable[UsageRecord]) -> dict[str, Any]:
        totals = msgspec.structs.asdict(sum_usage(selected).get(tenant, TenantUsage()))
        batch = {name: totals.pop(f"batch_{name}") for name in ClassUsage.__struct_fields__}
        return totals | {"batch": ClassUsage(**batch) if any(batch.values()) else None}

    models = [
        ModelUsageBody(model, **sum_counters(item for item in records if item.model == model))
        for model in sorted({record.model for record in records})
    ]
    return TenantUsageBody(tenant, models, **sum_counters(records))
