"""The routes for operators, and `GET /v1/cluster`, part of which tenants can read too."""

import msgspec

from plas.gateway.context import Gateway
from plas.gateway.http.exchange import Exchange, HttpError
from plas.gateway.http.router import Router
from plas.gateway.operations.cluster_status import build_cluster_status, collect_stats, parse_cell
from plas.gateway.operations.dashboard import add_dashboard_routes
from plas.gateway.operations.metrics import CONTENT_TYPE, encode_metrics


def add_operations_routes(gateway: Gateway, multiplexed_router: Router) -> None:
    def identify_caller(exchange: Exchange) -> tuple[str, bool]:
        """Return the tenant, empty for a key that has none, and whether it is an operator."""
        try:
            gateway.authenticator.check_operator(exchange)
        except HttpError:
            return gateway.authenticator.get_tenant(exchange), False
        try:
            return gateway.authenticator.get_tenant(exchange), True
        except HttpError:
            return "", True

    async def get_cluster(exchange: Exchange) -> None:
        tenant, is_operator = identify_caller(exchange)
        cell = parse_cell(gateway, exchange)
        cells = range(len(gateway.config.cells)) if cell is None else [cell]
        stats_by_shard = await collect_stats(gateway, cells)
        status = build_cluster_status(gateway.config, stats_by_shard, tenant, is_operator)
        exchange.respond(200, msgspec.json.encode(status))

    async def get_metrics(exchange: Exchange) -> None:
        gateway.authenticator.check_operator(exchange)
        stats_by_shard = await collect_stats(gateway, [gateway.cell], include_engines=True)
        exchange.respond(200, encode_metrics(gateway, stats_by_shard), CONTENT_TYPE)

    for router in (gateway.router, multiplexed_router):
        router.add("GET", "/v1/cluster", get_cluster)
    gateway.router.add("GET", "/metrics", get_metrics)
    add_dashboard_routes(gateway)
