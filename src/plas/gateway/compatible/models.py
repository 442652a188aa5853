"""`GET /v1/models` and `GET /v1/models/{id}`."""

from typing import Annotated, Literal

import msgspec

from plas.gateway.context import Gateway
from plas.gateway.http.exchange import Exchange, HttpError
from plas.gateway.identifiers import check_id
from plas.gateway.operations.collection import collect_stats
from plas.protocol.models import ModelTable, find_model
from plas.protocol.statistics import GetStats

DEFAULT_MODEL = "plas"
MODEL_PATH = "/v1/models/{model}"
NAMESPACED_MODEL_PATH = MODEL_PATH + "/{name}"
"""Not every client escapes the slash in a name such as `Qwen/Qwen3-32B`."""


ModelName = Annotated[str, msgspec.Meta(max_length=256)]


class Model(msgspec.Struct):
    """This has the fields of both the OpenAI and the Anthropic format."""

    id: str
    display_name: str
    max_model_len: int | None
    """Null while no shard that answers has an engine."""
    parent: str | None = None
    """For a variant, such as a LoRA adapter, the model whose servers list it."""
    object: Literal["model"] = "model"
    type: Literal["model"] = "model"
    created: int = 0
    created_at: str = "1970-01-01T00:00:00Z"
    owned_by: str = "plas"
    lifecycle: Literal["active"] = "active"


class ModelList(msgspec.Struct):
    data: list[Model]
    first_id: str
    last_id: str
    has_more: bool = False
    object: Literal["list"] = "list"


async def list_models(gateway: Gateway, exchange: Exchange) -> None:
    gateway.authenticator.get_tenant(exchange)
    models = await _describe_models(gateway, _get_named_table(gateway).list_served_names())
    exchange.respond(200, msgspec.json.encode(ModelList(models, models[0].id, models[-1].id)))


async def get_model(gateway: Gateway, exchange: Exchange, *name_parts: str) -> None:
    """Describe the model that a new program gets for the name, which can be an alias."""
    gateway.authenticator.get_tenant(exchange)
    name = check_id("/".join(name_parts), "model")
    table = _get_named_table(gateway)
    models = await _describe_models(gateway, table.list_served_names())
    variants = [{item.id for item in models if item.parent == entry.name} for entry in table.models]
    if (index := find_model(table.models, name, variants)) is None:
        raise HttpError(404, "model_not_found", table.describe_unknown_name(name))
    model_id = name if name in variants[index] else table.models[index].name
    model = next(item for item in models if item.id == model_id)
    exchange.respond(200, msgspec.json.encode(model))


def _get_named_table(gateway: Gateway) -> ModelTable:
    table = gateway.owners.slot_map.model_table
    if not table.version:
        message = "the model is unknown, because neither an engine nor the configuration names it"
        raise HttpError(503, "shards_unavailable", message, retry_after_s=1.0)
    return table


async def _describe_models(gateway: Gateway, names: list[str]) -> list[Model]:
    """Ask the gateway's cell for the context lengths, or all cells if it cannot serve a model."""
    for cell in (gateway.cell, None):
        replies = filter(None, (await collect_stats(gateway, cell, GetStats(0, 0))).values())
        pools = [pool for stats in replies for pool in stats.list_pools()]
        pools = [pool for pool in pools if pool.load.state != "no_engines"]
        lengths = {
            name: min((pool.context_tokens for pool in pools if pool.model == name), default=None)
            for name in names
        }
        if all(lengths.values()):
            break
    models = {name: Model(name, name, length) for name, length in lengths.items()}
    for pool in (pool for pool in pools if pool.model in lengths):
        for name in pool.variants:
            models.setdefault(name, Model(name, name, lengths[pool.model], pool.model))
    return list(models.values())
