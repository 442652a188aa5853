"""The parts of a fleet that the dashboard can show: all of it, one model or one cell."""

from typing import Literal, NamedTuple

from plas.gateway.context import Gateway
from plas.gateway.http.exchange import Exchange, HttpError
from plas.gateway.operations.collection import parse_cell
from plas.gateway.operations.shard_states import ObservedShard, observe_model
from plas.protocol.slots import SlotMap


class Scope(NamedTuple):
    kind: Literal["fleet", "model", "cell"]
    number: int = 0
    """The index of the model or the cell."""


FLEET = Scope("fleet")


def list_scopes(slot_map: SlotMap) -> list[Scope]:
    models = enumerate(slot_map.model_table.models)
    return [
        FLEET,
        *(Scope("model", index) for index, model in models if not model.is_retired),
        *(Scope("cell", cell) for cell in sorted(slot_map.cells)),
    ]


def list_scope_cells(slot_map: SlotMap, scope: Scope) -> list[int]:
    return [scope.number] if scope.kind == "cell" else sorted(slot_map.cells)


def get_scope_model(slot_map: SlotMap, scope: Scope) -> str | None:
    return slot_map.model_table.get_model_name(scope.number) if scope.kind == "model" else None


def select_shards(
    slot_map: SlotMap, shards: list[ObservedShard], scope: Scope
) -> list[ObservedShard]:
    """Return those of `shards` that `scope` covers, with only its statistics."""
    if (model := get_scope_model(slot_map, scope)) is not None:
        return observe_model(slot_map, shards, model)
    return [shard for shard in shards if scope == FLEET or shard.cell == scope.number]


def parse_scope(gateway: Gateway, exchange: Exchange) -> Scope:
    """Return the scope that the query parameter `cell` or `model` selects."""
    if (cell := parse_cell(gateway, exchange)) is not None:
        return Scope("cell", cell)
    if (name := exchange.get_query("model")) is None:
        return FLEET
    table = gateway.owners.slot_map.model_table
    if name in table.list_served_names():
        return Scope("model", table.get_model_index(name))
    raise HttpError(404, "model_not_found", f"model must be one of {table.list_served_names()}")
