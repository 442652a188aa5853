"""The parts of a fleet that the dashboard can show: all of it, one model or one cell."""

from typing import Literal, NamedTuple

from plas.gateway.context import Gateway
from plas.gateway.http.exchange import Exchange, HttpError
from plas.gateway.operations.collection import parse_cell
from plas.protocol.slots import SlotMap


class Scope(NamedTuple):
    kind: Literal["fleet", "model", "cell"]
    number: int = 0
    """The index of the model or the cell."""


FLEET = Scope("fleet")


def map_scopes_to_cells(slot_map: SlotMap) -> dict[Scope, set[int]]:
    table = slot_map.model_table
    scopes: dict[Scope, set[int]] = {FLEET: set()}
    for cell in sorted(slot_map.cells):
        for scope in (FLEET, Scope("model", table.get_model_index(cell)), Scope("cell", cell)):
            scopes.setdefault(scope, set()).add(cell)
    return scopes


def parse_scope(gateway: Gateway, exchange: Exchange) -> Scope:
    """Return the scope that the query parameter `cell` or `model` selects."""
    if (cell := parse_cell(gateway, exchange)) is not None:
        return Scope("cell", cell)
    if (name := exchange.get_query("model")) is None:
        return FLEET
    table = gateway.owners.slot_map.model_table
    for index, model in enumerate(table.models):
        if model.name == name:
            return Scope("model", index)
    raise HttpError(404, "model_not_found", f"model must be one of {table.list_served_names()}")
