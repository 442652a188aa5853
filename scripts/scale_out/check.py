"""Brings the ledger entries of one client's programs to that client, and runs `plas check`."""

import os
import subprocess
import time
from pathlib import Path

import uvloop

from plas.bench.checker.evidence import LEDGER_INTERVAL_S
from plas.bench.checker.reread import reread_history
from plas.runtime.children import PLAS_COMMAND
from scripts.scale_out.fleet import Fleet, derive_key
from scripts.scale_out.load import APIS
from scripts.scale_out.records import OUTAGES_FILE, fetch_files

MAX_CLOCK_SKEW_S = 0.25
OPEN_CALL_TIMEOUT_S = 300.0


def check_client(fleet: Fleet, directory: Path) -> int:
    """The ledgers are read last, because the calls that the load has left open add to them."""
    os.environ["PLAS_API_KEY"] = derive_key(fleet.get_tenant(fleet.host))
    histories = [directory / f"history-{api}.jsonl" for api in APIS]
    urls, reread_path = fleet.list_gateway_urls(fleet.get_cell()), directory / "reread.jsonl"
    uvloop.run(reread_history(histories, urls, reread_path, OPEN_CALL_TIMEOUT_S))
    time.sleep(LEDGER_INTERVAL_S)

    files_by_host = fetch_files(fleet.servers, f"/evidence/{fleet.clients.index(fleet.host)}")
    if missing_hosts := set(fleet.servers) - files_by_host.keys():
        raise SystemExit(f"cannot check without the ledgers of {sorted(missing_hosts)}")
    ledger_directory, outages_path = directory / "evidence", directory / OUTAGES_FILE
    ledger_directory.mkdir(exist_ok=True)
    all_files = files_by_host.values()
    (ledger_directory / "all.jsonl").write_text("".join(files["ledger"] for files in all_files))
    outages_path.write_text("".join(files.get(OUTAGES_FILE, "") for files in all_files))

    command = [*PLAS_COMMAND, "check", *histories, reread_path, outages_path, "--progress-target"]
    command += ["--ledger", ledger_directory, f"--max-clock-skew-s={MAX_CLOCK_SKEW_S}"]
    return subprocess.call([*command, "--report", directory / "results" / "check.json"])
