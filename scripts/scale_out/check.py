"""Brings each cell's histories and ledgers to one machine, and runs `plas check` on them."""

import functools
import http.server
import os
import shutil
import subprocess
import time
import urllib.request
from contextlib import ExitStack
from pathlib import Path

from plas.bench.checker.evidence import LEDGER_INTERVAL_S
from plas.bench.history import Event, HistoryWriter, Outage, read_history
from plas.deploy.status_client import create_status_client
from plas.runtime.children import PLAS_COMMAND
from scripts.scale_out.fleet import FILE_PORT, Fleet, derive_key
from scripts.scale_out.load import locate_cell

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
    """Write this machine's ledger, and its history split by cell, to the directory `export`."""
    export_directory = directory / "export"
    export_directory.mkdir(exist_ok=True)
    if (directory / "ledger").exists():
        wait_until_idle(fleet)
        shutil.make_archive(str(export_directory / "ledger"), "tar", directory / "ledger")
    if not (directory / "history.jsonl").exists():
        return
    with ExitStack() as stack:
        writers = {
            cell: stack.enter_context(HistoryWriter(export_directory / f"history-{cell}.jsonl"))
            for cell in (range(fleet.cell_count) if fleet.clients else [fleet.get_cell()])
        }
        for record in read_history(directory / "history.jsonl"):
            is_event = isinstance(record, Event)
            for cell in [locate_cell(fleet, record.program_id)] if is_event else writers:
                writers[cell].write(record)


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


def check_cell(fleet: Fleet, directory: Path, outages: list[list[str]]) -> int:
    """Each outage is its start and end in Unix seconds, followed by the hosts that were killed."""
    cell, evidence_directory = fleet.get_cell(), directory / "evidence"
    evidence_directory.mkdir(exist_ok=True)
    histories = [
        download_file(host, f"history-{cell}.jsonl", evidence_directory)
        for host in fleet.list_clients(cell)
    ]
    for host in fleet.list_servers(cell):
        archive = download_file(host, "ledger.tar", evidence_directory)
        shutil.unpack_archive(archive, evidence_directory / "ledger" / host, filter="data")
    with HistoryWriter(evidence_directory / "outages.jsonl") as writer:
        for started_at, ended_at, *hosts in outages:
            # Only a fault in this cell permits a rerun or a longer wait.
            for host in set(hosts) & set(fleet.list_servers(cell)):
                times = float(started_at), float(ended_at)
                writer.write(Outage("machine killed", host, *times, (f"{host}/",)))
    command = [*PLAS_COMMAND, "check", *histories]
    command += [evidence_directory / "outages.jsonl", "--ledger", evidence_directory / "ledger"]
    command += [f"--url={url}" for url in fleet.list_gateway_urls(cell)]
    command += [f"--max-clock-skew-s={MAX_CLOCK_SKEW_S}"]
    command += ["--report", directory / "results" / "check.json"]
    return subprocess.call(command, env={**os.environ, "PLAS_API_KEY": derive_key("api")})
