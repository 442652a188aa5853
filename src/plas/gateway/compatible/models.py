"""`GET /v1/models`. A fleet serves one model, whichever name a request uses."""

import asyncio
from typing import Annotated, Literal

import msgspec

from plas.gateway.context import Gateway
from plas.gateway.http.exchange import Exchange, HttpError
from plas.protocol.calls import GetStats, ShardStats

DEFAULT_MODEL = "plas"
SHARD_TIMEOUT_S = 2.0

ModelName = Annotated[str, msgspec.Meta(max_length=256)]


class Model(msgspec.Struct):
    """This has the fields of both the OpenAI and the Anthropic format."""

    id: str
    display_name: str
    max_model_len: int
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
    """Report the context length that every shard of the gateway's cell can serve."""
    gateway.authenticator.get_tenant(exchange)
    shards = range(len(gateway.owners.cells.own_link.directory.owners))
    replies = await asyncio.gather(
        *(gateway.owners.fetch(gateway.cell, GetStats(0, s), SHARD_TIMEOUT_S) for s in shards),
        return_exceptions=True,
    )
    models = [(r.context_tokens, r.model) for r in replies if isinstance(r, ShardStats) and r.model]
    if not models:
        message = "the model is unknown, because no shard that answers has an enrolled engine"
        raise HttpError(503, "shards_unavailable", message, retry_after_s=1.0)
    context_tokens, name = min(models)
    model_list = ModelList([Model(name, name, context_tokens)], name, name)
    exchange.respond(200, msgspec.json.encode(model_list))
