"""`POST /recording`: the shapes of recently completed calls, for `plas workload record`."""

from typing import Annotated, cast

import msgspec

from plas.gateway.context import Gateway
from plas.gateway.errors import decode_json
from plas.gateway.http.exchange import Exchange
from plas.gateway.operations.collection import StatsByShard, list_cell_shards, query_shards
from plas.protocol.settings import PositiveFloat
from plas.protocol.slots import ShardAddress
from plas.protocol.statistics import GetStats, ShardStats

RECORDING_PATH = "/recording"


class RecordingRequest(msgspec.Struct):
    offsets: list[tuple[ShardAddress, Annotated[int, msgspec.Meta(ge=0, le=2**62)]]]
    """The last `next_offset` of each shard. A shard that is not listed starts to record."""


class RecordingResponse(msgspec.Struct):
    """Sent as msgpack."""

    time_scale: PositiveFloat
    shards: list[tuple[ShardAddress, ShardStats | None]]


_request_decoder = msgspec.json.Decoder(RecordingRequest)


async def read_recording(gateway: Gateway, exchange: Exchange) -> None:
    gateway.authenticator.check_operator(exchange)
    offsets = dict(decode_json(_request_decoder, exchange.body, "request body").offsets)
    requests = (
        (shard, GetStats(0, 0, include_engines=True, recording_offset=offsets.get(shard, -1)))
        for shard in list_cell_shards(gateway, None)
    )
    stats_by_shard = cast(StatsByShard, await query_shards(gateway, requests))
    response = RecordingResponse(gateway.config.time_scale, list(stats_by_shard.items()))
    exchange.respond(200, msgspec.msgpack.encode(response), b"application/msgpack")
