"""Prints the CPU time of the operations that any relay of a streamed call needs, in microseconds.

journal/time-budget.md multiplies them by their counts. Each of 2,000 connections is used in turn,
so its state is not in the processor's caches, as on a busy relay.
"""

import json
import socket
import time

import msgspec
from xxhash import xxh3_128_digest

CONNECTION_COUNT, BODY_BYTES, EVENT_BYTES = 2000, 450_000, 220


def measure_us(operation, items):
    started_s = time.process_time()
    for item in items:
        operation(item)
    return 1e6 * (time.process_time() - started_s) / len(items)


listener = socket.create_server(("127.0.0.1", 0), backlog=CONNECTION_COUNT)
listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
senders = [socket.create_connection(listener.getsockname()) for _ in range(CONNECTION_COUNT)]
receivers = [listener.accept()[0] for _ in senders]
buffer, event, body = bytearray(BODY_BYTES), bytes(EVENT_BYTES), bytes(range(250)) * 1800


def transfer_body(index):
    offset = 0
    while offset < BODY_BYTES:
        count = senders[index].send(memoryview(body)[offset : offset + 65536])
        offset += receivers[index].recv_into(memoryview(buffer)[offset:], count, socket.MSG_WAITALL)


chunk = json.dumps({"id": "x" * 150, "choices": [{"delta": {"content": "text"}}]}).encode()
rounds = [
    {
        "write": measure_us(lambda sender: sender.send(event), senders),
        "read": measure_us(lambda receiver: receiver.recv_into(buffer), receivers),
        "send_and_receive_body": measure_us(transfer_body, range(200)),
        "hash_body": measure_us(xxh3_128_digest, [body] * 200),
        "scan_event": measure_us(msgspec.json.Decoder(msgspec.Raw).decode, [chunk] * 10_000),
    }
    for _ in range(7)
]
print({name: round(sorted(item[name] for item in rounds)[3], 2) for name in rounds[0]})
