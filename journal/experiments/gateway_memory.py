"""Measures a local gateway's memory while one client does not read, or sends too many requests.

Usage: python journal/experiments/gateway_memory.py [CASE...]

Each case gets a new cluster whose gateway has a 2 GB limit on its address space. A second client
measures the latency of a small read meanwhile. See journal/gateway-limits.md.
"""

import json
import resource
import socket
import sys
import tempfile
import time
from contextlib import ExitStack, suppress

import httpx
import psutil

from plas.deploy.local import LocalCluster
from plas.protocol.multiplex import Request, encode_frame

DURATION_S = 12
MEMORY_LIMIT_BYTES = 2 << 30
UPGRADE = b"GET /v1/multiplex HTTP/1.1\r\nConnection: Upgrade\r\nUpgrade: plas-multiplex\r\n\r\n"
LARGE_RESULT = "/v1/programs/large/calls/c"
LARGE_BODY = {
    "messages": [{"role": "user", "content": "x"}],
    "max_tokens": 100_000,
    "simulation": {"output_tokens": 100_000},
}


def build_get(path):
    return f"GET {path} HTTP/1.1\r\n\r\n".encode()


def build_frames(paths):
    return encode_frame([Request(index, "GET", path, "", b"") for index, path in enumerate(paths)])


def build_stream_request():
    body = json.dumps({**LARGE_BODY, "stream": True}).encode()
    head = b"POST /v1/chat/completions HTTP/1.1\r\nX-Program-Id: large\r\nX-Call-Id: c\r\n"
    return head + b"Content-Length: %d\r\n\r\n%b" % (len(body), body)


CASES = {  # The number of connections, whether they are multiplexed, and what each sends.
    "pipelined-static": (1, False, build_get("/openapi.json") * 64_000),
    "pipelined-results": (10, False, build_get(LARGE_RESULT) * 40_000),
    "pipelined-connections": (200, False, build_get("/openapi.json") * 6400),
    "multiplexed-results": (1, True, build_frames([LARGE_RESULT] * 40_000)),
    "multiplexed-connections": (100, True, build_frames([LARGE_RESULT] * 400)),
    "multiplexed-status": (1, True, build_frames(["/v1/cluster"] * 100_000)),
    "multiplexed-bounds": (
        1,
        True,
        build_frames(f"/v1/cluster?prompt_tokens={n}" for n in range(1, 60_000)),
    ),
    "streams": (2000, False, build_stream_request()),
    "long-headers": (
        5000,
        False,
        b"GET / HTTP/1.1\r\n" + b"".join(b"%x:ab\r\n" % n for n in range(7000)),
    ),
}


def open_connection(port, is_multiplexed, data):
    client = socket.socket()
    client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    client.settimeout(DURATION_S)
    with suppress(OSError):
        client.connect(("127.0.0.1", port))
        if is_multiplexed:
            client.sendall(UPGRADE)
            client.recv(1000)
        client.setblocking(False)
        client.send(data)
    return client


def run_case(name):
    connection_count, is_multiplexed, data = CASES[name]
    with ExitStack() as stack:
        directory = stack.enter_context(tempfile.TemporaryDirectory())
        cluster = stack.enter_context(LocalCluster(directory, "--engines", 1, "--time-scale", 500))
        http = stack.enter_context(httpx.Client(base_url=cluster.url, timeout=30, trust_env=False))
        headers = {"X-Program-Id": "large", "X-Call-Id": "c"}
        http.post("/v1/chat/completions", json=LARGE_BODY, headers=headers).raise_for_status()
        gateway = psutil.Process(cluster.read_processes("gateway")[0]["pid"])
        gateway.rlimit(psutil.RLIMIT_AS, (MEMORY_LIMIT_BYTES, MEMORY_LIMIT_BYTES))
        peak_bytes, max_latency_s, failure_count = 0, 0.0, 0
        deadline = time.monotonic() + DURATION_S
        while time.monotonic() < deadline:
            for _ in range(min(200, connection_count)):
                stack.enter_context(open_connection(http.base_url.port, is_multiplexed, data))
                connection_count -= 1
            started_at = time.monotonic()
            try:
                response = http.get("/v1/programs/p", headers={"X-Tenant-Id": "other"})
                failure_count += response.status_code != 404
            except httpx.HTTPError:
                failure_count += 1
            max_latency_s = max(max_latency_s, time.monotonic() - started_at)
            with suppress(psutil.Error):
                peak_bytes = max(peak_bytes, gateway.memory_info().rss)
            time.sleep(0.05)
        print(
            f"{name}: {peak_bytes >> 20} MB, {max_latency_s:.2f} s, {failure_count} failures",
            flush=True,
        )


if __name__ == "__main__":
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    for case_name in sys.argv[1:] or CASES:
        run_case(case_name)
