"""Serves the dashboard's files and the data that it polls. No prompt or output text is included."""

from functools import partial
from importlib.resources import files

import msgspec

from plas.gateway.context import Gateway
from plas.gateway.http.exchange import Exchange
from plas.gateway.identifiers import check_id
from plas.gateway.operations.collection import QueryCoalescer
from plas.gateway.operations.history import FleetHistory
from plas.gateway.operations.overview import OverviewBuilder
from plas.gateway.operations.programs import parse_program_query
from plas.gateway.operations.scopes import get_scope_model, parse_scope
from plas.gateway.operations.timeline import build_timeline

SCRIPT_MODULES = (
    *("charts", "health", "history", "main", "overview"),
    *("programs", "sorting", "tables", "timeline"),
)
STATIC_FILES = {
    "/dashboard": ("index.html", b"text/html; charset=utf-8"),
    "/dashboard/style.css": ("style.css", b"text/css; charset=utf-8"),
    **{
        f"/dashboard/{name}": (name, b"text/javascript; charset=utf-8")
        for name in (f"{module}.js" for module in SCRIPT_MODULES)
    },
}
HEADERS = (
    b"Content-Security-Policy: default-src 'self'; img-src data:; frame-ancestors 'none'\r\n"
    b"X-Content-Type-Options: nosniff\r\nCache-Control: no-store\r\n"
)


class Dashboard:
    def __init__(self, gateway: Gateway, history: FleetHistory) -> None:
        self._gateway = gateway
        self._overviews = QueryCoalescer(OverviewBuilder(gateway, history).build_overview)

    def add_routes(self) -> None:
        router = self._gateway.router
        for path, (name, content_type) in STATIC_FILES.items():
            body = files("plas.gateway.operations").joinpath("static", name).read_bytes()
            router.add("GET", path, partial(self._get_static_file, body, content_type))
        # Relative locations also work under a proxy's path prefix.
        for path, location in (("/", b"dashboard"), ("/dashboard/", b"../dashboard")):
            router.add("GET", path, partial(_send_redirect, location))
        router.add("GET", "/dashboard/overview", self._get_overview)
        router.add("GET", "/dashboard/timeline", self._get_timeline)

    def _get_static_file(self, body: bytes, content_type: bytes, exchange: Exchange) -> None:
        self._gateway.authenticator.check_operator(exchange)
        exchange.respond(200, body, content_type, HEADERS)

    async def _get_overview(self, exchange: Exchange) -> None:
        gateway = self._gateway
        gateway.authenticator.check_operator(exchange)
        scope = parse_scope(gateway, exchange)
        query = parse_program_query(exchange, get_scope_model(gateway.owners.slot_map, scope))
        overview = await self._overviews.fetch_result((scope, query))
        exchange.respond(200, msgspec.json.encode(overview), headers=HEADERS)

    async def _get_timeline(self, exchange: Exchange) -> None:
        self._gateway.authenticator.check_operator(exchange)
        tenant = exchange.get_query("tenant")
        program_id = check_id(exchange.get_query("program_id") or "", "program_id")
        timeline = await build_timeline(
            self._gateway, tenant and check_id(tenant, "tenant"), program_id
        )
        exchange.respond(200, msgspec.json.encode(timeline), headers=HEADERS)


def _send_redirect(location: bytes, exchange: Exchange) -> None:
    exchange.respond(302, b"", b"text/plain", b"Location: %b\r\n" % location)
