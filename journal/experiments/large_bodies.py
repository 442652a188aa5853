"""Measures how much one tenant's large bodies delay another tenant's small calls.

Usage: python -m journal.experiments.large_bodies STORE IMAGE_COUNT CLIENT_COUNT
Each large body is a new conversation of images of 1.5 MB, so all of it is parsed and stored.
"""

import base64
import json
import os
import statistics
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from multiprocessing import Process
from pathlib import Path

import httpx

from plas.deploy.local import LocalCluster

DURATION_S = 10
CHOICE = {"index": 0, "message": {"content": "Done."}, "finish_reason": "stop"}
COMPLETION = {"choices": [CHOICE], "usage": {"prompt_tokens": 9, "completion_tokens": 1}}


class Handler(BaseHTTPRequestHandler):
    """Does not parse requests, so that the server itself delays nobody."""

    def log_message(self, *_arguments):
        pass

    def do_GET(self):
        self.send_json({"data": [{"id": "model"}]})

    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        self.send_json(COMPLETION)

    def send_json(self, body):
        self.send_response(200)
        self.end_headers()
        self.wfile.write(json.dumps(body).encode())


def send_requests(url, tenant, image_count):
    """Return the latencies and the statuses."""
    messages = []
    for _ in range(image_count):
        source = {"type": "base64", "media_type": "image/png"}
        source["data"] = base64.b64encode(os.urandom(1_500_000)).decode()
        messages.append({"role": "user", "content": [{"type": "image", "source": source}]})
        messages.append({"role": "assistant", "content": "Seen."})
    content = json.dumps({"messages": [*messages, {"role": "user", "content": "Go."}]}).encode()
    latencies_s, statuses, deadline = [], Counter(), time.monotonic() + DURATION_S
    with httpx.Client(base_url=url, headers={"X-Tenant-Id": tenant}, timeout=60) as client:
        while (started_at := time.monotonic()) < deadline:
            statuses[client.post("/v1/messages", content=content).status_code] += 1
            latencies_s.append(time.monotonic() - started_at)
            time.sleep(0.02)
    return latencies_s, statuses


def print_result(name, latencies_s, statuses):
    median_ms, max_ms = 1000 * statistics.median(latencies_s), 1000 * max(latencies_s)
    print(f"{name}: {dict(statuses)}, median {median_ms:.0f} ms, max {max_ms:.0f} ms")


def main(store, image_count, client_count):
    server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    Process(target=server.serve_forever, daemon=True).start()
    arguments = ("--server-url", f"http://127.0.0.1:{server.server_port}", "--store", store)
    with tempfile.TemporaryDirectory() as directory, ProcessPoolExecutor(client_count + 1) as pool:
        os.chmod(directory, 0o755)
        with LocalCluster(Path(directory) / "data", *arguments) as cluster:
            large = [
                pool.submit(send_requests, cluster.url, "large", image_count)
                for _ in range(client_count)
            ]
            print_result("small", *pool.submit(send_requests, cluster.url, "small", 0).result())
            for future in large:
                print_result("large", *future.result())
            status = httpx.get(f"{cluster.url}/v1/cluster").json()
            epochs = [shard["epoch"] for shard in status["shards"]]
            print(f"epochs {epochs}, lost attempts {status['counters']['attempts_lost']}")


if __name__ == "__main__":
    main(sys.argv[1], int(sys.argv[2]), int(sys.argv[3]))
