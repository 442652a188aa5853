"""Brings the ledger entries of each client's programs to that client, and runs `plas check`."""

import functools
import http.server
import os
import random
import shutil
import subprocess
import time
import urllib.request
from contextlib import ExitStack
from pathlib import Path

import msgspec

from plas.bench.checker.evidence import LEDGER_INTERVAL_S, read_ledgers
from plas.bench.history import HistoryWriter, Outage
from plas.deploy.status_client import create_status_client
from plas.runtime.children import PLAS_COMMAND
from scripts.scale_out.fleet import FILE_PORT, Fleet, derive_key

MAX_CLOCK_SKEW_S = 0.25


def wait_until_idle(fleet: Fleet) -> None:
    """Calls that were open when the load stopped still add to the ledgers."""
    with create_status_client(derive_key("operator"), None) as client:
        while True:
            status = fleet.fetch_cell_status(client)
            if status and not status["running_call_count"] + status["waiting_call_count"]:
                break
            time.sleep(1.0)
    time.sleep(LEDGER_INTERVAL_S)


def export_evidence(fleet: Fleet, directory: Path) -> None:
    """Split this server's ledger by client, into the directory `export`."""
    export_directory = directory / "export"
    export_directory.mkdir(exist_ok=True)
    wait_until_idle(fleet)
    with ExitStack() as stack:
        files = [
            stack.enter_context((export_directory / f"{client}.jsonl").open("wb"))
            for client in fleet.clients
        ]
        for line in read_ledgers([directory / "ledger"]):
            files[int(line.program_id.partition(".")[0])].write(msgspec.json.encode(line) + b"\n")


def serve_evidence(fleet: Fleet, directory: Path) -> None:
    """Serve `export` read-only. It holds the IDs, digests and counts of a synthetic workload."""
    handler = functools.partial(
        http.server.SimpleHTTPRequestHandler, directory=directory / "export"
    )
    http.server.ThreadingHTTPServer((fleet.host, FILE_PORT), handler).serve_forever()


def download_file(host: str, name: str, directory: Path) -> Path:
    path = directory / f"{host}-{name}"
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with (
        opener.open(f"http://{host}:{FILE_PORT}/{name}", timeout=60) as reply,
        path.open("wb") as f,
    ):
        shutil.copyfileobj(reply, f)
    return path


def check_client(fleet: Fleet, directory: Path, outages: list[list[str]]) -> int:
    """Each outage is its start and end in Unix seconds, followed by the hosts that were killed."""
    ledger_directory = directory / "evidence"
    ledger_directory.mkdir(exist_ok=True)
    for host in random.sample(fleet.servers, len(fleet.servers)):
        download_file(host, f"{fleet.host}.jsonl", ledger_directory)
    with HistoryWriter(directory / "history-outages.jsonl") as writer:
        for started_at, ended_at, *hosts in outages:
            times, prefixes = (float(started_at), float(ended_at)), [f"{host}/" for host in hosts]
            writer.write(Outage("machines killed", " ".join(hosts), *times, tuple(prefixes)))
    command = [*PLAS_COMMAND, "check", *sorted(directory.glob("history-*.jsonl"))]
    command += ["--ledger", ledger_directory, f"--max-clock-skew-s={MAX_CLOCK_SKEW_S}"]
    command += [f"--url={url}" for url in fleet.list_gateway_urls(fleet.get_cell())]
    command += ["--report", directory / "results" / "check.json"]
    api_key = derive_key(fleet.get_tenant(fleet.host))
    return subprocess.call(command, env={**os.environ, "PLAS_API_KEY": api_key})
