"""Describes the changes of a simulated engine's caches as vLLM's KV events, and publishes them."""

import functools
import itertools
import time
from collections.abc import Iterator

import msgspec
import zmq
from xxhash import xxh3_64_intdigest

from plas.engine.adapter.kv_events import HOST_MEDIUM, BlockRemoved, BlockStored, KvEvent
from plas.engine.simulated.engine import SimulatedEngine
from plas.launcher.topology import LOOPBACK
from plas.protocol.segments import SEGMENT_BYTES, count_tokens

BLOCK_TOKENS = 256
DEVICE_MEDIUM = "GPU"


def _iterate_blocks(context: bytes, start_tokens: int, end_tokens: int) -> Iterator[range]:
    """Yield the hashes of the blocks that end in that range of tokens, by message, last first.

    The simulated cache has no token IDs, so a hash is that of the messages up to the block's end,
    plus its index.
    """
    message_start = count_tokens(context)
    for length in range(len(context), 0, -SEGMENT_BYTES):
        message_end = message_start
        message_start -= count_tokens(context[length - SEGMENT_BYTES : length])
        first_index = max(message_start, start_tokens) // BLOCK_TOKENS
        end_index = min(message_end, end_tokens) // BLOCK_TOKENS
        if first_index < end_index:
            base = xxh3_64_intdigest(context[:length]) >> 1
            yield range(base + first_index, base + end_index)
        if message_start <= start_tokens:
            return


class KvEventLog:
    """Like vLLM, an engine reports the blocks in its own host memory, but not those in a store."""

    def __init__(self, engine: SimulatedEngine) -> None:
        self.events: list[KvEvent] = []
        """The owner empties this list."""
        self._stored_hashes: dict[str, set[int]] = {DEVICE_MEDIUM: set()}
        engine.scheduler.cache.on_evict = functools.partial(self._record_eviction, DEVICE_MEDIUM)
        if (loader := engine.scheduler.loader) is not None and not loader.store.tier.is_shared:
            self._stored_hashes[HOST_MEDIUM] = set()
            loader.store.memory.on_evict = functools.partial(self._record_eviction, HOST_MEDIUM)

    def record_prefill(self, prompt: bytes, session_id: str | None) -> None:
        self._record_store(DEVICE_MEDIUM, prompt, session_id)

    def record_completion(self, context: bytes, session_id: str | None) -> None:
        self._record_store(DEVICE_MEDIUM, context, session_id)
        if HOST_MEDIUM in self._stored_hashes:
            self._record_store(HOST_MEDIUM, context, None)

    def _record_store(self, medium: str, context: bytes, session_id: str | None) -> None:
        """Add an event for the whole blocks of the computed `context` that are not stored yet."""
        stored_hashes, parent_hash = self._stored_hashes[medium], None
        new_hashes: list[int] = []
        for hashes in _iterate_blocks(context, 0, count_tokens(context)):
            new_hashes += itertools.takewhile(lambda item: item not in stored_hashes, hashes[::-1])
            if hashes[0] in stored_hashes:
                parent_hash = max(stored_hashes.intersection(hashes))
                break
        if new_hashes:
            stored_hashes.update(new_hashes)
            self.events.append(
                BlockStored(
                    [*reversed(new_hashes)],
                    BLOCK_TOKENS,
                    medium,
                    session_id=session_id,
                    parent_block_hash=parent_hash,
                )
            )

    def _record_eviction(
        self, medium: str, context: bytes, start_tokens: int, end_tokens: int
    ) -> None:
        stored_hashes = self._stored_hashes[medium]
        evicted_hashes = itertools.chain(*_iterate_blocks(context, start_tokens, end_tokens))
        if hashes := stored_hashes.intersection(evicted_hashes):
            stored_hashes -= hashes
            self.events.append(BlockRemoved([*hashes], medium))


class KvEventPublisher:
    def __init__(self) -> None:
        self._socket: zmq.Socket[bytes] = zmq.Context.instance().socket(zmq.PUB)
        port: int = self._socket.bind_to_random_port(f"tcp://{LOOPBACK}")
        self.endpoint = f"tcp://{LOOPBACK}:{port}"
        self._batch_numbers = itertools.count()

    def close(self) -> None:
        self._socket.close(linger=0)

    def publish_events(self, events: list[KvEvent]) -> None:
        if events:
            payload = msgspec.msgpack.encode((time.time(), events, 0))
            self._socket.send_multipart((b"", next(self._batch_numbers).to_bytes(8), payload))
