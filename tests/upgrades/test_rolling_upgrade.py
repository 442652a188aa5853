"""Under load, a fleet goes to the next release, back, forward again, and is finalized."""

import asyncio

import pytest

from plas.protocol.versions import PROTOCOL_VERSION
from plas.scheduler.state.records import CommitRecord, ShardRecord
from plas.store.interface import SCHEMA_VERSION
from tests.acceptance import programs, recorder
from tests.acceptance.digest_server import DigestServer
from tests.acceptance.evidence import read_json_lines
from tests.acceptance.load import run_load
from tests.acceptance.verdict import check_run
from tests.engine.helpers import TIMEOUT_S, wait_until
from tests.upgrades.fleet import CURRENT_RELEASE, ENGINES_PER_HOST, MixedFleet
from tests.upgrades.next_release import NEXT_SCHEMA_VERSION, NEXT_VERSION
from tests.upgrades.stock_streams import MODEL, run_streams

WORKER_COUNT = 8
TIME_SCALE = 3
MAX_DURATION_S = 600
SHARD_RECORD_INDEX = CommitRecord.__struct_fields__.index("shard")
FIELD_COUNT = len(ShardRecord.__struct_fields__)


def read_new_formats(fleet, cell):
    """Return the schema version, and whether the new column and the new field are in use."""
    layout, records = fleet.read_store(cell)
    shard_records = filter(None, (record[SHARD_RECORD_INDEX] for record in records))
    has_field = any(any(record[FIELD_COUNT:]) for record in shard_records)
    return layout["schema_version"], bool(layout.get("report_count")), has_field


def roll_and_finalize(fleet, next_release):
    steps, cells = fleet.list_steps(has_parallel_roles=False), range(len(fleet.config.cells))
    # Stores are upgraded first, and then last. The rollback restarts all roles at once, like Helm.
    for release, ordered_steps, version in (
        (next_release, steps, NEXT_VERSION),
        (CURRENT_RELEASE, fleet.list_steps(has_parallel_roles=True), PROTOCOL_VERSION),
        (next_release, steps[::-1], NEXT_VERSION),
    ):
        for nodes in ordered_steps:
            fleet.restart_nodes(nodes, release)
        assert fleet.fetch_versions() == (PROTOCOL_VERSION, [version])
        assert {read_new_formats(fleet, cell) for cell in cells} == {(SCHEMA_VERSION, False, False)}
    result = fleet.run_command(next_release, "upgrade", "--finalize")
    assert result.returncode == 0, result.stderr
    expected = {(NEXT_SCHEMA_VERSION, True, True)}
    wait_until(lambda: {read_new_formats(fleet, cell) for cell in cells} == expected)
    fleet.restart_nodes(fleet.select_nodes("scheduler")[::2], next_release)  # It replays them.
    assert fleet.fetch_versions() == (NEXT_VERSION, [NEXT_VERSION])


def has_failed(exchange):
    """The load cuts some of its streams on purpose."""
    is_stream = exchange["request"].get("stream") and not exchange["request"]["disconnects"]
    return (
        exchange["status"] in (recorder.NO_RESPONSE, 429)
        or exchange["status"] >= 500
        or exchange["body"].get("status") == "failed"
        or (is_stream and exchange["body"].get("ending") != "final")
    )


async def upgrade_under_load(fleet, next_release):
    """Return the heads of the outputs that the stock clients have received, and that were made."""
    server, stop = DigestServer(MODEL), asyncio.Event()
    async with server.serve_ports(2 * ENGINES_PER_HOST) as server_urls:
        for cell in range(2):
            fleet.add_server_host(cell, server_urls[cell::2])
        await asyncio.to_thread(fleet.start)
        upgrade = asyncio.create_task(asyncio.to_thread(roll_and_finalize, fleet, next_release))
        upgrade.add_done_callback(lambda _: stop.set())
        heads, *_ = await asyncio.gather(
            run_streams(fleet.urls, recorder.API_KEYS["red"], WORKER_COUNT, TIMEOUT_S, stop.is_set),
            run_load(fleet.urls, fleet.directory, MAX_DURATION_S, WORKER_COUNT, 0, 1, stop.is_set),
            upgrade,
        )
    return heads, server.heads


@pytest.mark.parametrize("store_kinds", [["sqlite", "sqlite"], ["members", "external"]], ids=max)
def test_upgrade_and_rollback_fail_no_request(tmp_path, next_release, store_kinds, monkeypatch):
    for name in ("RESPONSE_TIMEOUT_S", "STREAM_READ_TIMEOUT_S"):
        monkeypatch.setattr(recorder, name, TIMEOUT_S)
    monkeypatch.setitem(programs.NATIVE_FIELDS, "model", "m")
    with MixedFleet(tmp_path, store_kinds, replica_count=2) as fleet:
        models = {"simulated": {"aliases": ["m"]}, MODEL: {}}
        fleet.configure(shard_count=2, time_scale=TIME_SCALE, models=models)
        received_heads, generated_heads = asyncio.run(upgrade_under_load(fleet, next_release))
    print(f"{len(received_heads)} streams on servers")
    digests = {head.partition("-")[0] for head in received_heads}
    generated_heads = [head for head in generated_heads if head.partition("-")[0] in digests]
    assert received_heads and sorted(received_heads) == sorted(generated_heads)
    exchanges = list(read_json_lines(tmp_path / "exchanges.jsonl"))
    assert list(filter(has_failed, exchanges)) == []
    assert any(exchange["request"].get("stream") for exchange in exchanges)
    (tmp_path / "faults.jsonl").touch()  # Without a fault, no call may run twice.
    assert check_run(tmp_path, tmp_path / "ledger")
    assert [n.name for n in fleet.nodes if "Traceback" in fleet.get_log_path(n).read_text()] == []
