"""Sorts previews by gateway, so that a shard relays them without decoding any.

See journal/stream-relay.md.
"""

from collections import defaultdict

import msgspec

from plas.protocol.calls import RoutedPreview
from plas.protocol.engines import Dispatch, Preview, PreviewBatches, StreamRoute

_encode = msgspec.msgpack.Encoder().encode


class _EngineStreams(msgspec.Struct, gc=False):
    """Both are by attempt ID."""

    routes: dict[int, tuple[tuple[int, int, int], ...]] = {}
    """The fields of each `StreamRoute`, and `Dispatch.attempt`."""
    token_counts: dict[int, int] = {}


class StreamRoutes:
    """The streaming attempts of one shard on one host."""

    def __init__(self) -> None:
        self.by_engine: dict[int, _EngineStreams] = {}

    def set_routes(self, dispatch: Dispatch, routes: tuple[StreamRoute, ...]) -> None:
        if (streams := self.by_engine.get(dispatch.engine)) is None:
            streams = self.by_engine[dispatch.engine] = _EngineStreams()
        streams.routes[dispatch.attempt_id] = tuple([(*item, dispatch.attempt) for item in routes])

    def remove_attempt(self, dispatch: Dispatch) -> None:
        if (streams := self.by_engine.get(dispatch.engine)) is not None:
            streams.routes.pop(dispatch.attempt_id, None)
            streams.token_counts.pop(dispatch.attempt_id, None)
            if not streams.routes:
                del self.by_engine[dispatch.engine]

    def clear_routes(self) -> None:
        """Under another owner, a route would name another client's request."""
        for streams in self.by_engine.values():
            streams.routes = dict.fromkeys(streams.routes, ())

    def encode_previews(self, engine_index: int, previews: list[Preview]) -> PreviewBatches:
        streams = self.by_engine[engine_index]
        routes, token_counts = streams.routes, streams.token_counts
        items_by_peer: defaultdict[int, list[RoutedPreview]] = defaultdict(list)
        for attempt_id, channel, offset, text, token_count in previews:
            token_counts[attempt_id] = token_count
            for peer, request_id, attempt in routes[attempt_id]:
                items_by_peer[peer].append((request_id, attempt, channel, offset, text))
        batches = {peer: _encode(items) for peer, items in items_by_peer.items()}
        return PreviewBatches(engine_index, len(previews), batches, _encode(token_counts))
