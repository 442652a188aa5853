"""The dashboard's tables of programs. Each shard ranks its own, and the gateway merges them."""

from plas.gateway.errors import build_request_error
from plas.gateway.http.exchange import Exchange
from plas.gateway.operations.tables import JsonObject
from plas.protocol.statistics import (
    MAX_PROGRAM_ROWS,
    ProgramOrder,
    ProgramQuery,
    ProgramRankings,
    ProgramRow,
)

SERVICE_CLASSES = ("interactive", "batch")


def _parse_order(exchange: Exchange, name: str, default: str) -> ProgramOrder:
    text = exchange.get_query(name) or default
    column, columns = text.removeprefix("-"), ProgramRow.__struct_fields__
    if column not in columns:
        raise build_request_error(f"`{name}` must be one of {columns}, after `-` for descending")
    return ProgramOrder(column, is_descending=column != text)


def parse_program_query(exchange: Exchange, model: str | None) -> ProgramQuery:
    service_class = exchange.get_query("service_class") or "interactive"
    if service_class not in SERVICE_CLASSES:
        raise build_request_error(f"`service_class` must be one of {SERVICE_CLASSES}")
    return ProgramQuery(
        _parse_order(exchange, "order", "-slowdown"),
        _parse_order(exchange, "waiting_order", "-wait_s"),
        model or "",
        is_batch=service_class == "batch",
    )


def summarize_programs(query: ProgramQuery, rankings: list[ProgramRankings]) -> JsonObject:
    # After a resize, a program's former shard can still have a row from its time there.
    rows = sorted((row for item in rankings for row in item.rows), key=lambda row: row.call_count)
    # The selected class comes first, so that a batch backlog hides no interactive program.
    waiting_rows = [
        row
        for is_batch in (query.is_batch, not query.is_batch)
        for row in query.waiting_order.select_rows(
            row for item in rankings for row in item.waiting_rows if row.is_batch == is_batch
        )
    ]
    return {
        "programs": query.order.select_rows({(r.tenant, r.program_id): r for r in rows}.values()),
        "waiting_programs": waiting_rows[:MAX_PROGRAM_ROWS],
        "waiting_program_count": sum(item.waiting_count for item in rankings),
    }
