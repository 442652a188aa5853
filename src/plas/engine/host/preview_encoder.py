"""Encodes previews for their gateways, so that a shard relays them without decoding any."""

import itertools

import msgspec

from plas.protocol.engines import Dispatch, PreviewBatches, Previews, Stream

CONNECTIONS_PER_ENCODER = 1 << 32

_first_numbers = itertools.count(CONNECTIONS_PER_ENCODER, CONNECTIONS_PER_ENCODER)
_encode = msgspec.msgpack.Encoder().encode


class PreviewEncoder:
    """That of one generation of one shard. Under any other, a route would name another request."""

    def __init__(self) -> None:
        self._first_number = next(_first_numbers)

    def renumber_routes(self, command: Dispatch | Stream) -> None:
        """Make the numbers of connections unique on the host."""
        routes = command.stream_routes
        command.stream_routes = tuple([(self._first_number + peer, item) for peer, item in routes])

    def encode_previews(self, engine_index: int, previews: Previews) -> PreviewBatches:
        """Omit those of other encoders' routes."""
        report = PreviewBatches(engine_index, 0, {}, _encode(previews.token_counts))
        for number, items in previews.items_by_connection.items():
            if 0 <= (peer := number - self._first_number) < CONNECTIONS_PER_ENCODER:
                report.batches[peer] = _encode(items)
                report.preview_count += len(items)
        return report
