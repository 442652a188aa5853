"""Brings the ledger lines of each worker's programs to that worker, and runs the checks."""

import asyncio
import re
import time
from collections import defaultdict
from contextlib import ExitStack
from pathlib import Path

import httpx
import msgspec
import uvloop

from plas.bench.checker.evidence import load_evidence
from plas.bench.checker.recording import ProgramRecorder
from plas.bench.checker.reread import reread_program
from plas.bench.checker.verdict import check_evidence
from plas.bench.history import CallEvent, HistoryWriter, Outage, read_history
from plas.client import AsyncClient
from plas.scheduler.state.abandoned import Abandonment
from scripts.scale_out.check import MAX_CLOCK_SKEW_S, OPEN_CALL_TIMEOUT_S
from scripts.scale_out.fleet import derive_key
from scripts.target_fleet.layout import FILE_PORT, ZONE_COUNT, Layout
from scripts.target_fleet.workload import Run

CONCURRENT_TENANT_COUNT = 4
CONCURRENT_PROGRAM_COUNT = 8
ABANDONMENT_DELAY_S = 1.5 * Abandonment.CLIENT_LEFT.value
OUTAGE_S = 60.0
"""A lost zone excuses waits and reruns only for this long."""


def fetch_file(host: str, name: str) -> bytes:
    url = f"http://{host}:{FILE_PORT}/{name}"
    timeout = httpx.Timeout(120, connect=5)
    return httpx.get(url, trust_env=False, timeout=timeout).raise_for_status().content


def split_ledgers(layout: Layout, run: Run, directory: Path) -> None:
    """Share one file per worker. A program's ID starts with that of its session."""
    pattern = re.compile(rb'"program_id": ?"%b-(\d+)\.' % run.name.encode())
    with ExitStack() as stack:
        files = [
            stack.enter_context((directory / "shared" / f"ledger-{run.name}-{n}").open("wb"))
            for n in range(layout.count_workers())
        ]
        for path in directory.glob("ledger/*.jsonl"):
            for line in stack.enter_context(path.open("rb")):
                if (match := pattern.search(line)) and line.endswith(b"\n"):
                    files[int(match[1])].write(line)


async def reread_tenants(urls: list[str], history_path: Path, output: HistoryWriter) -> None:
    call_ids = defaultdict[str, defaultdict[str, set[str]]](lambda: defaultdict(set))
    for record in read_history(history_path):
        if isinstance(record, CallEvent):
            call_ids[record.tenant][record.program_id].add(record.call_id)
    tenants, deadline = iter(call_ids), time.monotonic() + OPEN_CALL_TIMEOUT_S

    async def reread_programs(client: AsyncClient, tenant: str) -> None:
        while call_ids[tenant]:
            program_id, ids = call_ids[tenant].popitem()
            await reread_program(ProgramRecorder(client, output, tenant, program_id), ids, deadline)

    async def reread_next_tenants() -> None:
        for tenant in tenants:
            async with AsyncClient(urls, api_key=derive_key(tenant)) as client:
                count = CONCURRENT_PROGRAM_COUNT
                await asyncio.gather(*(reread_programs(client, tenant) for _ in range(count)))

    await asyncio.gather(*(reread_next_tenants() for _ in range(CONCURRENT_TENANT_COUNT)))


def reread_worker(layout: Layout, run: Run, index: int, directory: Path) -> None:
    """This waits for the calls that are still open, so the ledgers are complete after it."""
    # A poll keeps an abandoned call from its cancellation, even if no gateway has its prompt.
    time.sleep(ABANDONMENT_DELAY_S)
    urls = layout.list_gateway_urls()
    with HistoryWriter(directory / f"reread-{run.name}-{index}.jsonl") as history:
        if run.loss_s is not None:
            del urls[::ZONE_COUNT]
            lost_at = run.start_at + run.loss_s
            prefixes = tuple(f"{host}/" for host in layout.servers[::ZONE_COUNT])
            history.write(Outage("zone lost", "0", lost_at, lost_at + OUTAGE_S, prefixes))
        history_path = directory / f"history-{run.name}-{index}.jsonl"
        uvloop.run(reread_tenants([urls[index % len(urls)]], history_path, history))


def select_program_lines(paths: list[Path], program_ids: set[str]) -> bytes:
    """Return each line about one of the programs, after the name of its file."""
    pattern = re.compile(rb'"program_id": ?"([^"]*)"')
    return b"".join(
        b"%b %b" % (path.name.encode(), line)
        for path in (paths if program_ids else ())
        for line in path.read_bytes().splitlines(keepends=True)
        if (match := pattern.search(line)) and match[1].decode() in program_ids
    )


def check_worker(layout: Layout, run: Run, index: int, directory: Path) -> None:
    name = f"{run.name}-{index}"
    ledger_directory = directory / f"evidence-{name}"
    ledger_directory.mkdir(exist_ok=True)
    for host in dict.fromkeys(layout.servers):
        (ledger_directory / f"{host}.jsonl").write_bytes(fetch_file(host, f"ledger-{name}"))
    paths = [directory / f"{kind}-{name}.jsonl" for kind in ("history", "reread")]
    verdict = check_evidence(load_evidence(paths, [ledger_directory], MAX_CLOCK_SKEW_S))
    (directory / "shared" / f"check-{name}.json").write_bytes(msgspec.json.encode(verdict))
    program_ids = {violation.program_id for violation in verdict.violations}
    evidence = select_program_lines([*paths, *ledger_directory.iterdir()], program_ids)
    (directory / "shared" / f"evidence-{name}.txt").write_bytes(evidence)
