"""Publishes the changes of a simulated prefix cache in the format of vLLM's KV events."""

import itertools
import time

import msgspec
import zmq
from xxhash import xxh3_64_intdigest

from plas.deploy.topology import LOOPBACK
from plas.protocol.segments import SEGMENT_BYTES, list_token_counts


class KvEventPublisher:
    """The simulated cache has no token IDs, so each message of a context is one block."""

    def __init__(self) -> None:
        self._socket: zmq.Socket[bytes] = zmq.Context.instance().socket(zmq.PUB)
        port: int = self._socket.bind_to_random_port(f"tcp://{LOOPBACK}")
        self.endpoint = f"tcp://{LOOPBACK}:{port}"
        self._batch_numbers = itertools.count()
        self._events: list[dict[str, object]] = []
        self._stored_hashes: set[int] = set()

    def close(self) -> None:
        self._socket.close(linger=0)

    def record_store(self, context: bytes, session_id: str | None) -> None:
        """Add an event for the messages of the computed `context` that are not stored yet."""
        new_hashes: list[int] = []
        parent_hash = None
        for end in range(len(context), 0, -SEGMENT_BYTES):
            block_hash = xxh3_64_intdigest(context[:end])
            if block_hash in self._stored_hashes:
                parent_hash = block_hash
                break
            new_hashes.append(block_hash)
        self._stored_hashes.update(new_hashes)
        self._add_event(
            "BlockStored", new_hashes[::-1], parent_block_hash=parent_hash, session_id=session_id
        )

    def record_eviction(self, context: bytes, start_tokens: int, end_tokens: int) -> None:
        """Add an event for the messages of `context` that lose their last token."""
        message_ends = itertools.accumulate(list_token_counts(context))
        hashes = {
            xxh3_64_intdigest(context[: count * SEGMENT_BYTES])
            for count, message_end in enumerate(message_ends, 1)
            if start_tokens < message_end <= end_tokens
        }
        self._add_event("BlockRemoved", list(hashes & self._stored_hashes))
        self._stored_hashes -= hashes

    def publish_events(self) -> None:
        if self._events:
            payload = msgspec.msgpack.encode((time.time(), self._events, 0))
            self._socket.send_multipart((b"", next(self._batch_numbers).to_bytes(8), payload))
            self._events.clear()

    def _add_event(self, event_type: str, block_hashes: list[int], **fields: object) -> None:
        if block_hashes:
            event = {"type": event_type, "block_hashes": block_hashes, "medium": "GPU", **fields}
            self._events.append(event)
