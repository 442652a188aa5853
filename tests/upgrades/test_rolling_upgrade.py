"""Under load, a fleet goes to a later release, back, forward again, and is finalized."""

import asyncio

import pytest

from plas.protocol.versions import MIN_PROTOCOL_VERSION, PROTOCOL_VERSION
from plas.scheduler.state.records import CommitRecord, ShardRecord
from plas.store.interface import get_schema_version
from tests.acceptance import programs, recorder
from tests.acceptance.digest_server import DigestServer
from tests.acceptance.evidence import read_json_lines
from tests.acceptance.load import run_load
from tests.acceptance.verdict import check_run
from tests.engine.helpers import TIMEOUT_S, wait_until
from tests.upgrades.fleet import CURRENT_RELEASE, ENGINES_PER_HOST, MixedFleet
from tests.upgrades.next_release import NEXT_VERSION
from tests.upgrades.stock_streams import MODEL, run_streams

WORKER_COUNT = 8
TIME_SCALE = 3
MAX_DURATION_S = 600
SHARD_RECORD_INDEX = CommitRecord.__struct_fields__.index("shard")
FIELD_COUNT = len(ShardRecord.__struct_fields__)
OTHER_VERSIONS = {"previous_release": MIN_PROTOCOL_VERSION, "next_release": NEXT_VERSION}
"""By the name of the release's fixture."""


def read_new_formats(fleet, cell):
    """Return the schema version, and whether the next release's column and field are in use."""
    layout, records = fleet.read_store(cell)
    shard_records = filter(None, (record[SHARD_RECORD_INDEX] for record in records))
    has_field = any(any(record[FIELD_COUNT:]) for record in shard_records)
    return layout["schema_version"], bool(layout.get("report_count")), has_field


def roll_and_finalize(fleet, releases):
    """`releases` has the earlier and the later release, by their protocol versions."""
    earlier, later = sorted(releases)
    steps, cells = fleet.list_steps(has_parallel_roles=False), range(len(fleet.config.cells))
    # Stores are upgraded first, and then last. The rollback restarts all roles at once, like Helm.
    for version, ordered_steps in (
        (later, steps),
        (earlier, fleet.list_steps(has_parallel_roles=True)),
        (later, steps[::-1]),
    ):
        for nodes in ordered_steps:
            fleet.restart_nodes(nodes, releases[version])
        assert fleet.fetch_versions() == (earlier, [version])
        expected = {(get_schema_version(earlier), False, False)}
        assert {read_new_formats(fleet, cell) for cell in cells} == expected
    result = fleet.run_command(releases[later], "upgrade", "--finalize")
    assert result.returncode == 0, result.stderr
    expected = {(get_schema_version(later), later == NEXT_VERSION, later == NEXT_VERSION)}
    wait_until(lambda: {read_new_formats(fleet, cell) for cell in cells} == expected)
    fleet.restart_nodes(fleet.select_nodes("scheduler")[::2], releases[later])  # It replays them.
    assert fleet.fetch_versions() == (later, [later])


def has_failed(exchange):
    """The load cuts some of its streams on purpose."""
    is_stream = exchange["request"].get("stream") and not exchange["request"]["disconnects"]
    return (
        exchange["status"] in (recorder.NO_RESPONSE, 429)
        or exchange["status"] >= 500
        or exchange["body"].get("status") == "failed"
        or (is_stream and exchange["body"].get("ending") != "final")
    )


async def upgrade_under_load(fleet, releases):
    """Return the heads of the outputs that the stock clients have received, and that were made."""
    server, stop = DigestServer(MODEL), asyncio.Event()
    async with server.serve_ports(2 * ENGINES_PER_HOST) as server_urls:
        for cell in range(2):
            fleet.add_server_host(cell, server_urls[cell::2])
        await asyncio.to_thread(fleet.start, releases[min(releases)])
        upgrade = asyncio.create_task(asyncio.to_thread(roll_and_finalize, fleet, releases))
        upgrade.add_done_callback(lambda _: stop.set())
        heads, *_ = await asyncio.gather(
            run_streams(fleet.urls, recorder.API_KEYS["red"], WORKER_COUNT, TIMEOUT_S, stop.is_set),
            run_load(fleet.urls, fleet.directory, MAX_DURATION_S, WORKER_COUNT, 0, 1, stop.is_set),
            upgrade,
        )
    return heads, server.heads


@pytest.mark.parametrize("store_kinds", [["sqlite", "sqlite"], ["members", "external"]], ids=max)
@pytest.mark.parametrize("other_release", OTHER_VERSIONS)
def test_upgrade_and_rollback_fail_no_request(
    tmp_path, other_release, store_kinds, request, monkeypatch
):
    releases = {
        PROTOCOL_VERSION: CURRENT_RELEASE,
        OTHER_VERSIONS[other_release]: request.getfixturevalue(other_release),
    }
    for name in ("RESPONSE_TIMEOUT_S", "STREAM_READ_TIMEOUT_S"):
        monkeypatch.setattr(recorder, name, TIMEOUT_S)
    monkeypatch.setitem(programs.NATIVE_FIELDS, "model", "m")
    with MixedFleet(tmp_path, store_kinds, replica_count=2) as fleet:
        models = {"simulated": {"aliases": ["m"]}, MODEL: {}}
        fleet.configure(shard_count=2, time_scale=TIME_SCALE, models=models)
        received_heads, generated_heads = asyncio.run(upgrade_under_load(fleet, releases))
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
