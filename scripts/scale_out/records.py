"""Serves one machine's records read-only, and reads those of all machines.

They hold the IDs, digests and counts of a synthetic workload, so there is no authentication.
"""

import http.server
import random
import sys
import threading
import time
import urllib.request
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec

from plas.bench.checker.evidence import LedgerLine
from scripts.scale_out.fleet import FILE_PORT, Fleet

OUTAGES_FILE = "history-outages.jsonl"
CONCURRENT_REQUEST_COUNT = 16
ATTEMPT_COUNT = 4
REQUEST_TIMEOUT_S = 20.0

Files = dict[str, str]
"""Contents by file name."""


class LedgerIndex:
    """The lines of the growing ledgers in `directory`, by the index of their program's client."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._offsets: defaultdict[Path, int] = defaultdict(int)
        self._lines: defaultdict[str, list[bytes]] = defaultdict(list)
        self._decode = msgspec.json.Decoder(LedgerLine).decode
        self._lock = threading.Lock()

    def read_lines(self, client_index: str) -> str:
        with self._lock:
            for path in self._directory.glob("*.jsonl"):
                with path.open("rb") as file:
                    file.seek(self._offsets[path])
                    for line in file:
                        if not line.endswith(b"\n"):
                            break
                        self._offsets[path] += len(line)
                        self._lines[self._decode(line).program_id.partition(".")[0]].append(line)
            return b"".join(self._lines.get(client_index, ())).decode()


def serve_records(fleet: Fleet, directory: Path) -> None:
    """`/evidence/N` has the outages and the ledger lines for client N, and `/results` the rest."""
    ledger = LedgerIndex(directory / "ledger")

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            is_evidence = self.path.startswith("/evidence/")
            paths = (directory / "results").glob(OUTAGES_FILE if is_evidence else "*")
            files = {path.name: path.read_text() for path in paths}
            if is_evidence:
                files["ledger"] = ledger.read_lines(self.path.rpartition("/")[2])
            body = msgspec.msgpack.encode(files)
            self.send_response_only(200)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    class Server(http.server.ThreadingHTTPServer):
        request_queue_size = 1024

    Server((fleet.host, FILE_PORT), Handler).serve_forever()


def fetch_files(hosts: list[str], path: str) -> dict[str, Files]:
    """Return the files of each host that answers."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    files_by_host = {}

    def fetch_host(host: str) -> None:
        for _ in range(ATTEMPT_COUNT):
            try:
                url = f"http://{host}:{FILE_PORT}{path}"
                with opener.open(url, timeout=REQUEST_TIMEOUT_S) as reply:
                    files_by_host[host] = msgspec.msgpack.decode(reply.read(), type=Files)
                    return
            except OSError as error:
                print(f"cannot read {url}: {error}", file=sys.stderr)
                time.sleep(1.0)

    with ThreadPoolExecutor(CONCURRENT_REQUEST_COUNT) as executor:
        list(executor.map(fetch_host, random.sample(hosts, len(hosts))))
    return files_by_host


def fetch_results(fleet: Fleet) -> dict[str, Files]:
    return fetch_files(fleet.servers + fleet.clients, "/results")
