"""`GET /v1/usage`: each tenant's durable totals."""

import msgspec

from plas.gateway.context import Gateway
from plas.gateway.http.exchange import Exchange, HttpError
from plas.gateway.operations.collection import QueryCoalescer, collect_usage
from plas.protocol.usage import TenantUsage, sum_usage

USAGE_TIMEOUT_S = 10.0


class TenantUsageBody(msgspec.Struct):
    tenant: str
    call_count: int
    prompt_tokens: int
    cached_tokens: int
    output_tokens: int
    service_us: int


class UsageResponse(msgspec.Struct):
    tenants: list[TenantUsageBody]


class UsageApi:
    def __init__(self, gateway: Gateway) -> None:
        self._gateway = gateway
        self._queries = QueryCoalescer(self._sum_all_shards)

    async def get_usage(self, exchange: Exchange) -> None:
        """Answer with exact totals or with 503, because a partial sum would be billed."""
        tenant, is_operator = self._gateway.authenticator.identify_caller(exchange)
        totals = await self._queries.fetch_result(None)
        if totals is None:
            message = f"a shard did not report its usage within {USAGE_TIMEOUT_S:g} s"
            raise HttpError(503, "shards_unavailable", message, retry_after_s=1.0)
        tenants = [
            TenantUsageBody(name, **msgspec.structs.asdict(totals.get(name, TenantUsage())))
            for name in (sorted(totals) if is_operator else [tenant])
        ]
        exchange.respond(200, msgspec.json.encode(UsageResponse(tenants)))

    async def _sum_all_shards(self, _key: None) -> dict[str, TenantUsage] | None:
        """Return None if a shard does not answer. A resize during the query repeats it."""
        while True:
            cells = self._gateway.owners.slot_map.cells
            replies = (await collect_usage(self._gateway, None, USAGE_TIMEOUT_S)).values()
            if cells == self._gateway.owners.slot_map.cells:
                break
        if None in replies:
            return None
        return sum_usage(record for reply in replies if reply for record in reply.records)
