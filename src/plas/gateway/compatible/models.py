"""`GET /v1/models`. A fleet serves one model, under whichever name a request uses."""

from typing import Annotated, Literal

import msgspec

from plas.gateway.context import Gateway
from plas.gateway.http.exchange import Exchange

DEFAULT_MODEL = "plas"

ModelName = Annotated[str, msgspec.Meta(max_length=256)]


class Model(msgspec.Struct):
    """Has the fields of both the OpenAI and the Anthropic format."""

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


def encode_model_list(context_tokens: int) -> bytes:
    model = Model(DEFAULT_MODEL, DEFAULT_MODEL, context_tokens)
    return msgspec.json.encode(ModelList([model], model.id, model.id))


def list_models(gateway: Gateway, exchange: Exchange) -> None:
    gateway.authenticator.get_tenant(exchange)
    exchange.respond(200, encode_model_list(gateway.config.limits.context_tokens))
