"""Receives the KV events that vLLM publishes over ZeroMQ."""

import asyncio
import logging
from collections.abc import Callable
from typing import cast

import msgspec
import zmq

from plas.engine.adapter.kv_events import KvEvent, KvEventBatch
from plas.engine.host.poll_timer import compute_tick_delay_s

POLL_INTERVAL_S = 0.25
"""vLLM publishes once per step. Reading several batches at a time saves a wakeup for each."""
MAX_EMPTY_POLL_COUNT = 4
"""After so many, the subscriber waits for a message, which costs more than a poll."""
MAX_BATCHES_PER_POLL = 1000
MAX_BATCH_BYTES = 1 << 26
POLLIN = int(zmq.POLLIN)
"""An operation on ZeroMQ's own flag takes a microsecond."""

logger = logging.getLogger(__name__)
_decode_batch = msgspec.msgpack.Decoder(KvEventBatch).decode


async def receive_kv_events(endpoint: str, deliver: Callable[[list[KvEvent] | None], None]) -> None:
    """Pass events to `deliver`, and None where some are missing.

    Runs until it is cancelled, the publisher uses an unknown format, or ZeroMQ reports an error.
    """
    try:
        await _read_events(endpoint, deliver)
    except zmq.ZMQError as error:
        logger.warning(
            "cannot receive the KV events of %s, so evictions are estimated: %s", endpoint, error
        )
        deliver(None)


async def _wait_for_message(socket: zmq.SyncSocket) -> None:
    """The descriptor signals only changes since the last read of `zmq.EVENTS`."""
    loop = asyncio.get_running_loop()
    while not cast(int, socket.get(zmq.EVENTS)) & POLLIN:
        is_readable, descriptor = asyncio.Event(), socket.fileno()
        loop.add_reader(descriptor, is_readable.set)
        try:
            await is_readable.wait()
        finally:
            loop.remove_reader(descriptor)


async def _read_events(endpoint: str, deliver: Callable[[list[KvEvent] | None], None]) -> None:
    context: zmq.SyncContext = zmq.Context.instance()
    with context.socket(zmq.SUB) as socket:
        socket.setsockopt(zmq.LINGER, 0)
        socket.setsockopt(zmq.IPV6, "[" in endpoint)
        socket.setsockopt(zmq.TCP_KEEPALIVE, 1)
        socket.setsockopt(zmq.MAXMSGSIZE, MAX_BATCH_BYTES)
        socket.setsockopt(zmq.SUBSCRIBE, b"")
        socket.connect(endpoint)
        expected_number = empty_poll_count = 0
        while True:
            await asyncio.sleep(compute_tick_delay_s(POLL_INTERVAL_S))
            if empty_poll_count >= MAX_EMPTY_POLL_COUNT:
                await _wait_for_message(socket)
            events: list[KvEvent] = []
            try:
                for _ in range(MAX_BATCHES_PER_POLL):
                    # The frames arrive together, and `recv_multipart` takes several times as long.
                    _topic, encoded_number, payload = (socket.recv(zmq.NOBLOCK) for _ in range(3))
                    if (number := int.from_bytes(encoded_number)) != expected_number:
                        events.clear()
                        deliver(None)
                    expected_number = number + 1
                    events += _decode_batch(payload).events
            except zmq.Again:
                pass
            except (msgspec.DecodeError, ValueError) as error:
                logger.warning(
                    "the KV events of %s have an unknown format, so evictions are estimated: %s",
                    endpoint,
                    error,
                )
                deliver(None)
                return
            empty_poll_count = 0 if events else empty_poll_count + 1
            if events:
                deliver(events)
