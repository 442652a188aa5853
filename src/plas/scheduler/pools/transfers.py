"""Transfers of contexts between the host caches of a pool's engines, for every policy.

The shard asks the engine that last received the longest prefix of a prompt to offer it, and relays
the offer to the engine that runs the call. All state here is soft: without an offer, that engine
recomputes the context.
"""

from collections import OrderedDict
from collections.abc import Callable, Sequence

from xxhash import xxh3_64_intdigest

from plas.protocol.engines import ContextOffered, EngineCommand, LoadContext, OfferContext
from plas.protocol.segments import SEGMENT_BYTES, count_tokens
from plas.scheduler.state.entities import EngineHandle, OpenCall

MAX_PREFIX_COUNT = 200_000
MAX_TRANSFER_COUNT = 4096
INDEXED_SEGMENT_COUNT = 128
"""A prompt is indexed after each of this many segments at its start and at its end."""


class ContextTransfers:
    def __init__(self, send_command: Callable[[EngineHandle, EngineCommand], None]) -> None:
        self._send_command = send_command
        self._engines_by_prefix: OrderedDict[int, EngineHandle] = OrderedDict()
        """A key hashes the whole prefix, which starts with its tenant's namespace segment."""
        self._transfers: OrderedDict[int, tuple[EngineHandle, EngineHandle]] = OrderedDict()
        """The source and the destination of each recent transfer, by attempt ID."""

    def request_context(self, call: OpenCall, engine: EngineHandle, attempt_id: int) -> int:
        """Return the leading tokens of the prompt that `engine` can expect an offer for."""
        source, matched_bytes = self._move_prefixes(call.prompt, engine)
        if source is None or source is engine or source.is_draining:
            return 0
        self._transfers[attempt_id] = (source, engine)
        if len(self._transfers) > MAX_TRANSFER_COUNT:
            self._transfers.popitem(last=False)
        self._send_command(source, OfferContext(source.spec.engine, attempt_id, call.prompt))
        matched_tokens = call.prompt_tokens - count_tokens(call.prompt[matched_bytes:])
        return max(matched_tokens, call.parent_tokens)

    def relay_offer(self, offer: ContextOffered) -> None:
        if (transfer := self._transfers.get(offer.attempt_id)) is not None:
            self._send_offer(transfer[1], offer.attempt_id, offer.token_count)

    def remove_engine(self, engine: EngineHandle) -> None:
        """Withdraw the offers of `engine`, so that calls which have not loaded them recompute."""
        for attempt_id, (source, destination) in list(self._transfers.items()):
            if source is engine:
                del self._transfers[attempt_id]
                self._send_offer(destination, attempt_id, 0)

    def _send_offer(self, destination: EngineHandle, attempt_id: int, token_count: int) -> None:
        command = LoadContext(destination.spec.engine, attempt_id, token_count)
        self._send_command(destination, command)

    def _move_prefixes(
        self, prompt: bytes, engine: EngineHandle
    ) -> tuple[EngineHandle | None, int]:
        """Assign `prompt` to `engine`. Return its longest known prefix's holder and byte length."""
        engines, view = self._engines_by_prefix, memoryview(prompt)
        source, matched_bytes = None, 0
        for length in _list_indexed_lengths(prompt):
            key = xxh3_64_intdigest(view[:length])
            holder = engines.pop(key, None)
            engines[key] = engine
            if source is None and holder is not None:
                source, matched_bytes = holder, length
                if source is engine:
                    break  # The shorter prefixes have not moved either.
        while len(engines) > MAX_PREFIX_COUNT:
            engines.popitem(last=False)
        return source, matched_bytes


def _list_indexed_lengths(prompt: bytes) -> Sequence[int]:
    """Return the byte length of each indexed prefix of `prompt`, longest first."""
    lengths = range(len(prompt), 0, -SEGMENT_BYTES)
    if len(lengths) <= 2 * INDEXED_SEGMENT_COUNT:
        return lengths
    return [*lengths[:INDEXED_SEGMENT_COUNT], *lengths[-INDEXED_SEGMENT_COUNT:]]
