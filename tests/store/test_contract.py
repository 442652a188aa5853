"""What `Store` promises, on both back ends."""

import asyncio
import itertools
import random
import sqlite3
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, closing
from pathlib import Path

import pytest

from plas.protocol.rpc import Credentials
from plas.store.interface import (
    LOG_PAGE_BYTES,
    MAX_READ_BYTES,
    Batch,
    CommitStatus,
    Layout,
    Lookup,
    Outcome,
    ProgramStatus,
    ReadCallKeys,
    ReadExpired,
    ReadProgram,
    ReadProgramKeys,
    ReadPrompts,
    ReadResult,
    ReadResults,
    SchedulerRow,
    ShardRow,
    SlotMapRow,
    Store,
    StoredProgram,
    StorePermanentError,
    StoreUnavailableError,
)
from plas.store.postgres.client import PostgresStore
from plas.store.rollback import RollbackDetector
from plas.store.sqlite.client import SqliteClient
from plas.store.sqlite.server import DATABASE_FILE_NAME, serve_sqlite
from tests.store.memory_store import MemoryStore
from tests.store.servers import HOST, LAYOUT, WAIT_TIMEOUT_S
from tests.store.writer import build_batch, open_and_acquire

pytestmark = pytest.mark.anyio

LIVE, DORMANT, DELETED, IMPORTING, EXPIRING = ProgramStatus


@pytest.fixture(params=["sqlite", "postgres"])
async def store(request: pytest.FixtureRequest, tmp_path: Path) -> AsyncIterator[Store]:
    """A new store whose shard 0 is at epoch 1."""
    async with AsyncExitStack() as stack:
        if request.param == "postgres":
            store = PostgresStore(request.getfixturevalue("postgres").url, 0)
        else:
            credentials = Credentials("secret", "layout")
            server = serve_sqlite(tmp_path, f"{HOST}:0", credentials, LAYOUT)
            port = (await stack.enter_async_context(server)).sockets[0].getsockname()[1]
            store = SqliteClient(f"{HOST}:{port}", credentials)
        stack.push_async_callback(store.close)
        await open_and_acquire(store)
        yield store


def build_result_batch(number: int, **fields: object) -> Batch:
    return build_batch(
        number,
        record=b"record %d" % number,
        results=[(number, b"body %d" % number)],
        programs=[("p", DORMANT, b"state %d" % number)],
        reads=[ReadResults([1, 2, 3]), ReadProgram("p")],
        **fields,
    )


async def test_reads_see_the_writes_of_their_batch(store: Store) -> None:
    key = "t\x1f'; DROP TABLE programs; -- {\"é\\"
    large_content = random.Random(0).randbytes(3_000_000)
    batch = build_batch(
        1,
        prompts=b"x" + large_content,
        results=[(n, b"b%d" % n) for n in range(1, 5)],
        programs=[(key, DORMANT, b"state"), ("other", LIVE, b"")],
        reads=[
            ReadProgram("unknown"),
            ReadProgram(key),
            ReadResults([3, 9, 2]),
            ReadPrompts([(key, 1, 1, 1, 0), (key, 2, 1, 1, len(large_content))]),
        ],
    )
    [outcome] = await store.commit([batch])
    assert outcome.reads == [
        ReadResult(),
        ReadResult([StoredProgram(key, DORMANT, b"state")]),
        ReadResult(values=[b"b3", b"b2"]),
        ReadResult(values=[b"", large_content]),
    ]


async def test_lookup_finds_keys_absent_only_in_a_snapshot_with_its_commit(store: Store) -> None:
    key, call_key, other_call_key = 't\x1f{"é\\', bytes(range(16)), bytes(16)
    assert await store.are_keys_absent(Lookup(0, 0, [key], [call_key]))
    assert not await store.are_keys_absent(Lookup(0, 1, [key], [call_key]))
    await store.commit([build_batch(1, programs=[(key, LIVE, b"")], call_keys=[(key, call_key)])])
    assert await store.are_keys_absent(Lookup(0, 1, ["other"], [other_call_key]))
    await store.acquire_shard(1, 0, 1)
    assert await store.are_keys_absent(Lookup(1, 0, [key], [call_key]))
    assert not await store.are_keys_absent(Lookup(0, 0, ["other", key]))
    assert not await store.are_keys_absent(Lookup(0, 0, ["other"], [other_call_key, call_key]))


async def test_reads_of_large_programs_end_at_the_byte_limit(store: Store) -> None:
    programs = [(key, DORMANT, bytes(MAX_READ_BYTES // 2)) for key in "abc"]
    reads = [ReadProgram(key) for key in "xabc"]
    [outcome] = await store.commit([build_batch(1, programs=programs, reads=reads)])
    assert [len(read.programs) for read in outcome.reads] == [0, 1, 1]
    reads = [ReadExpired(600, 9), ReadProgram("a")]
    [outcome] = await store.commit([build_batch(2, reads=reads)])
    assert [len(read.programs) for read in outcome.reads] == [2]


async def maintain_log(store: Store, shard: int) -> None:
    """Do the work that PostgreSQL defers, and that SQLite does in each commit."""
    if isinstance(store, PostgresStore):
        async with store._pool.use_connection() as connection:
            await connection.execute("CALL update_archive($1)", shard)
            await connection.execute("CALL trim_log($1, 0, 0)", shard)


async def test_only_archived_prompts_outlive_the_log(store: Store) -> None:
    references = [("archived", 1, 1, 0, 2), ("dropped", 1, 1, 2, 2), ("logged", 1, 1, 4, 2)]
    await store.commit([build_batch(1, prompts=b"aabbcc", archived_prompts=references[:1])])
    await maintain_log(store, 0)
    await store.commit([build_batch(2, log_start=2, archived_prompts=references[:2])])
    batch = build_batch(3, log_start=2, reads=[ReadPrompts(references[:2])])
    assert (await store.commit([batch]))[0].reads == [ReadResult(values=[b"aa", b"bb"])]
    await store.commit([build_batch(4, log_start=2, dropped_prompts=["dropped"])])
    await maintain_log(store, 0)
    batch = build_batch(5, log_start=2, reads=[ReadPrompts(references)])
    assert (await store.commit([batch]))[0].reads == [ReadResult(values=[b"aa"])]


@pytest.mark.parametrize("length", [2, 3000])
async def test_archived_prompt_replaces_that_of_a_former_program(store: Store, length) -> None:
    for number, content in enumerate([b"a" * length, b"b" * length], 1):
        references = [("p", 1, number, 0, length)]
        await store.commit([build_batch(number, prompts=content, archived_prompts=references * 2)])
    await store.commit([build_batch(3, log_start=3)])
    await maintain_log(store, 0)
    batch = build_batch(4, log_start=3, reads=[ReadPrompts([("p", 1, 0, 0, length)])])
    assert (await store.commit([batch]))[0].reads == [ReadResult(values=[content])]


def read_rows(store: Store, request: pytest.FixtureRequest, tmp_path: Path, query: str) -> list:
    if isinstance(store, PostgresStore):
        return request.getfixturevalue("postgres").execute("SET search_path = plas_cell_0", query)
    with closing(sqlite3.connect(tmp_path / DATABASE_FILE_NAME)) as connection:
        return connection.execute(query).fetchall()


async def test_heartbeats_remove_the_log_of_an_idle_shard(
    store: Store, request: pytest.FixtureRequest, tmp_path: Path
) -> None:
    for number in range(1, 101):
        await store.commit([build_batch(number, prompts=b"text")])
    if isinstance(store, PostgresStore):
        async with store._pool.use_connection() as connection:
            await connection.execute("CALL trim_log(0, 0, 0)")  # Start the next partition.
    await store.commit([build_batch(101, log_start=101, replay_start=101)])
    async with asyncio.timeout(WAIT_TIMEOUT_S):
        while read_rows(store, request, tmp_path, "SELECT number FROM log") != [(101,)]:
            await store.send_heartbeat(SchedulerRow("s", 1, "h:1", False))
            await asyncio.sleep(0.1)


async def test_purge_removes_the_log_before_its_start_and_keeps_archived_prompts(
    store: Store, request: pytest.FixtureRequest, tmp_path: Path
) -> None:
    references = [("p", 1, 1, 0, 4)]
    for number in range(1, 4):
        await store.commit([build_batch(number, prompts=b"text")])
    assert await store.purge_log(0) == 1
    await store.commit([build_batch(4, log_start=3, replay_start=3, archived_prompts=references)])
    async with asyncio.timeout(WAIT_TIMEOUT_S):
        while await store.purge_log(0) < 3:
            await store.send_heartbeat(SchedulerRow("s", 1, "h:1", False))
    assert read_rows(store, request, tmp_path, "SELECT DISTINCT number FROM log ORDER BY 1") == [
        (3,),
        (4,),
    ]
    batch = build_batch(5, log_start=3, replay_start=3, reads=[ReadPrompts(references)])
    assert (await store.commit([batch]))[0].reads == [ReadResult(values=[b"text"])]


async def test_idle_duration_counts_towards_the_expiry_of_a_row(store: Store) -> None:
    batch = build_batch(
        1,
        programs=[("0", DORMANT, b""), ("fresh", DORMANT, b"")],
        idle_durations_s={"0": 7200.5},
        uptime_s=10_000.25,
        reads=[ReadExpired(2800, 10)],
    )
    [outcome] = await store.commit([batch])
    assert [program.key for program in outcome.reads[0].programs] == ["0"]


async def test_prompt_that_is_not_in_the_log_cannot_be_archived(store: Store) -> None:
    with pytest.raises(StorePermanentError):
        await store.commit([build_batch(1, archived_prompts=[("p", 1, 7, 0, 1)])])


async def test_acquisition_returns_every_page_from_the_replay_start(store: Store) -> None:
    records = [bytes([number]) * (LOG_PAGE_BYTES // 2) for number in range(6)]
    for number, record in enumerate(records, 1):
        await store.commit([build_batch(number, replay_start=min(number, 2), record=record)])
    acquisition = await store.acquire_shard(0, 1, 7)
    assert (acquisition.log_start, acquisition.replay_start) == (1, 2)
    assert acquisition.records == records[1:]


async def test_repeated_batch_is_applied_once_and_still_reads(store: Store) -> None:
    for number in (1, 1, 2, 2, 1):
        [outcome] = await store.commit([build_result_batch(number)])
    assert outcome == Outcome(
        CommitStatus.COMMITTED,
        [
            ReadResult(values=[b"body 1", b"body 2"]),
            ReadResult([StoredProgram("p", DORMANT, b"state 2")]),
        ],
    )
    acquisition = await store.acquire_shard(0, 1, 7)
    assert (acquisition.commit_number, acquisition.records) == (2, [b"record 1", b"record 2"])


@pytest.mark.parametrize(
    ("epoch", "number", "expected_status"),
    [
        (0, 1, CommitStatus.FENCED),
        (2, 1, CommitStatus.COMMIT_MISSING),
        (1, 2, CommitStatus.COMMIT_MISSING),
    ],
)
async def test_rejected_batch_writes_nothing_and_spares_other_shards(
    store: Store, epoch: int, number: int, expected_status: CommitStatus
) -> None:
    other = build_batch(1, shard=1, epoch=0, record=b"other")
    outcomes = await store.commit([other, build_result_batch(number, epoch=epoch)])
    assert outcomes == [Outcome(CommitStatus.COMMITTED), Outcome(expected_status)]
    assert (await store.acquire_shard(0, 1, 7)).records == []
    assert (await store.acquire_shard(1, 0, 7)).records == [b"other"]
    [outcome] = await store.commit([build_batch(1, epoch=2, reads=build_result_batch(1).reads)])
    assert outcome.reads == [ReadResult(), ReadResult()]


async def test_one_of_concurrent_acquisitions_wins(store: Store) -> None:
    acquisitions = await asyncio.gather(*(store.acquire_shard(0, 1, n) for n in range(10, 15)))
    [winner] = [10 + index for index, acquisition in enumerate(acquisitions) if acquisition]
    membership = await store.send_heartbeat(SchedulerRow("s", 1, "h:1", False))
    assert membership.shards[0] == ShardRow(0, 2, winner, 0)


async def test_only_programs_of_the_shard_with_the_status_expire(store: Store) -> None:
    programs = [(status.name, status, b"") for status in ProgramStatus] + [("back", DORMANT, b"")]
    other = build_batch(1, shard=1, epoch=0, programs=[("other", DORMANT, b"")])
    await store.commit([build_batch(1, programs=programs), other])
    reads = [ReadExpired(t, 9, status) for status in (DORMANT, EXPIRING) for t in (-600, 600)]
    [outcome] = await store.commit([build_batch(2, programs=[("back", LIVE, b"")], reads=reads)])
    assert [[program.key for program in read.programs] for read in outcome.reads] == [
        [],
        ["DORMANT"],
        [],
        ["EXPIRING"],
    ]


@pytest.mark.parametrize("status", [DORMANT, EXPIRING])
async def test_oldest_programs_expire_first(store: Store, status: ProgramStatus) -> None:
    programs = [(key, status, b"") for key in "abcd"]
    idle_durations_s = {"a": 1, "b": 4, "c": 2, "d": 3}
    batch = build_batch(1, programs=programs, reads=[ReadExpired(600, 2, status)])
    batch.idle_durations_s = idle_durations_s
    [outcome] = await store.commit([batch])
    assert [program.key for program in outcome.reads[0].programs] == ["b", "d"]


async def test_call_key_is_dropped_only_from_its_own_program(store: Store) -> None:
    first, second, third = (bytes([index]) * 16 for index in range(3))
    await store.commit([build_batch(1, call_keys=[("p", first + second), ("q", third)])])
    reads = [ReadCallKeys("p"), ReadCallKeys("q"), ReadProgram("p", [first])]
    batch = build_batch(2, dropped_call_keys=[("p", first + third)], reads=reads)
    [outcome] = await store.commit([batch])
    assert outcome.reads == [ReadResult(values=[second]), ReadResult(values=[third]), ReadResult()]


async def test_heartbeats_count_and_removal_checks_the_incarnation(store: Store) -> None:
    incarnation = 2**63 - 1
    await store.send_heartbeat(SchedulerRow("a", 1, "h:1", False))
    await store.send_heartbeat(SchedulerRow("a", incarnation, "h:2", True, 0, 3, 4))
    await store.remove_scheduler("a", 1)
    membership = await store.send_heartbeat(SchedulerRow("b", 3, "h:3", False))
    assert membership.schedulers[0] == SchedulerRow("a", incarnation, "h:2", True, 2, 3, 4)
    await store.remove_scheduler("a", incarnation)
    membership = await store.send_heartbeat(SchedulerRow("b", 3, "h:3", False))
    assert membership.schedulers == [SchedulerRow("b", 3, "h:3", False, 2)]


async def test_another_layout_is_rejected(store: Store) -> None:
    with pytest.raises(StorePermanentError, match="shard_count=2"):
        await store.open(Layout(0, 1, 2))


def draw_batch(rng: random.Random, row: ShardRow, serial: int) -> Batch:
    keys = [f"{row.shard}-{index}" for index in rng.sample(range(6), 3)]
    number = row.commit_number + rng.choice([0, 1, 1, 1, 1, 2])
    references = [(key, index, number, index * 9, 9) for key in keys for index in range(3)]
    old_references = [
        (key, rng.randrange(3), max(1, number - rng.randrange(5)), 64_000, 4000) for key in keys
    ]
    result_ids = [serial - rng.randrange(20) for _ in range(4)]
    return build_batch(
        number,
        row.shard,
        row.epoch + rng.choice([-1, 0, 0, 0, 0, 0, 1]),
        log_start=max(1, number - 4),
        replay_start=max(1, number - 2),
        record=rng.randbytes(9),
        prompts=rng.randbytes(rng.choice([70_000, 140_000])),
        results=[(serial, rng.randbytes(9))],
        programs=[(key, rng.choice(list(ProgramStatus)), rng.randbytes(9)) for key in keys],
        archived_prompts=rng.sample(references, 4),
        dropped_prompts=rng.sample([*keys, *(item[:2] for item in references)], rng.randrange(4)),
        dropped_results=rng.sample(result_ids, rng.randrange(2)),
        reads=[ReadProgram(keys[0]), ReadResults(result_ids), ReadPrompts(old_references)],
    )


async def compare_archives(store: Store, model: MemoryStore, row: ShardRow) -> None:
    await maintain_log(store, row.shard)
    # No commit has the number 0, so these come from the archive.
    references = [(f"{row.shard}-{key}", index, 0, 0, 9) for key in range(6) for index in range(3)]
    batch = build_batch(row.commit_number, row.shard, row.epoch, reads=[ReadPrompts(references)])
    assert await store.commit([batch]) == model.commit([batch])


@pytest.mark.parametrize("seed", range(2))
async def test_random_operations_match_the_in_memory_database(store: Store, seed: int) -> None:
    rng, scheduler = random.Random(seed), SchedulerRow("s", 1, "h:1", False)
    with closing(MemoryStore()) as model:
        model.open(LAYOUT)
        model.acquire_shard(0, 0, 1)
        for serial in range(100):
            membership = model.send_heartbeat(scheduler)
            assert await store.send_heartbeat(scheduler) == membership
            rows = rng.sample(membership.shards[:3], 2)
            if rng.random() < 0.1:
                arguments = rows[0].shard, rows[0].epoch - rng.randrange(2), serial
                assert await store.acquire_shard(*arguments) == model.acquire_shard(*arguments)
            else:
                batches = [draw_batch(rng, row, serial) for row in rows]
                assert await store.commit(batches) == model.commit(batches)
            if serial % 10 == 9:
                for row in model.send_heartbeat(scheduler).shards[:3]:
                    await compare_archives(store, model, row)
                await store.send_heartbeat(scheduler)


async def test_two_shards_hold_the_same_key_independently(store: Store) -> None:
    references = [("p", 1, 1, 0, 1)]
    reads = [ReadProgram("p"), ReadPrompts([("p", 1, 0, 0, 1)])]  # Commit 0 is not in the log.
    for shard, value in ((1, b"a"), (2, b"b")):
        parts = {"programs": [("p", DORMANT, value)], "archived_prompts": references}
        await store.commit([build_batch(1, shard, 0, prompts=value, **parts)])
    await store.commit([build_batch(2, 1, 0, dropped_programs=["p"], dropped_prompts=["p"])])
    kept = [ReadResult([StoredProgram("p", DORMANT, b"b")]), ReadResult(values=[b"b"])]
    batches = [build_batch(2, shard, 0, reads=reads) for shard in (1, 2)]
    async with asyncio.timeout(WAIT_TIMEOUT_S):
        while [o.reads for o in await store.commit(batches)] != [[ReadResult()] * 2, kept]:
            await store.send_heartbeat(SchedulerRow("s", 0, "h:1", False))


async def test_program_keys_are_listed_in_pages(store: Store) -> None:
    programs = [(key, status, b"state") for key, status in zip("dcbae", ProgramStatus, strict=True)]
    await store.commit([build_batch(1, 1, 0, programs=[("aa", LIVE, b"")])])
    reads = [ReadProgramKeys("", 3), ReadProgramKeys("c", 3), ReadExpired(1 << 40, 9)]
    [outcome] = await store.commit([build_batch(1, programs=programs, reads=reads)])
    rows = [StoredProgram(key, status, b"") for key, status, _ in sorted(programs)]
    expired = [StoredProgram("c", DORMANT, b"state")]
    assert [read.programs for read in outcome.reads] == [rows[:3], rows[3:], expired]


async def test_only_a_higher_version_replaces_the_slot_map(store: Store) -> None:
    assert await store.exchange_slot_map(0, b"ignored", 30) == b""
    assert await store.exchange_slot_map(2, b"second", 12) == b"second"
    assert await store.exchange_slot_map(2, b"ignored", 30) == b"second"
    assert await store.exchange_slot_map(3, b"third", 1) == b"third"
    membership = await store.send_heartbeat(SchedulerRow("s", 1, "h:1", False, round_trip_us=7))
    assert [row.shard for row in membership.shards] == list(range(12))
    assert (membership.map_version, membership.schedulers[0].round_trip_us) == (3, 7)
    batch = build_batch(1, 11, 0, prompts=b"a", archived_prompts=[("p", 1, 1, 0, 1)])
    assert await store.commit([batch]) == [Outcome(CommitStatus.COMMITTED)]


async def test_removed_shard_loses_its_log_and_can_be_added_again(
    store: Store, request: pytest.FixtureRequest, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Shard 8 shares its PostgreSQL segments with shard 0, and shard 5 with no remaining shard."""
    monkeypatch.setattr("plas.store.postgres.client.TRIM_INTERVAL_S", 0.0)
    monkeypatch.setattr("plas.store.postgres.client.MAX_SEGMENT_S", 0.0)
    removed_shards = (5, 8)
    for shard in removed_shards:
        await store.acquire_shard(shard, 0, 1)
        references = [("moved", 1, 1, 0, 1)]
        await store.commit([build_batch(1, shard, prompts=b"a", archived_prompts=references)])
        await store.commit([build_batch(2, shard, dropped_prompts=["moved"])])
    await store.commit([build_batch(1)])
    await store.exchange_slot_map(1, b"nine shards", 9)
    await store.exchange_slot_map(1, b"a proposal that lost", 1)
    assert await store.commit([build_batch(3, 8)]) == [Outcome(CommitStatus.COMMITTED)]

    for _ in range(2):
        await store.exchange_slot_map(2, b"two shards", 2)
    assert await store.commit([build_batch(4, 8)]) == [Outcome(CommitStatus.FENCED)]
    async with asyncio.timeout(WAIT_TIMEOUT_S):
        for number in itertools.count(2):
            await store.send_heartbeat(SchedulerRow("s", 1, "h:1", False))
            await store.commit([build_batch(number, log_start=number, replay_start=number)])
            if read_rows(store, request, tmp_path, "SELECT DISTINCT shard FROM log") == [(0,)]:
                break
    assert read_rows(store, request, tmp_path, "SELECT key FROM archived_prompts") == []

    await store.exchange_slot_map(3, b"nine shards again", 9)
    acquisition = await store.acquire_shard(8, 2, 1)
    assert (acquisition.commit_number, acquisition.records) == (3, [])
    await store.commit([build_batch(4, 8, 3, log_start=4, replay_start=4, record=b"new")])
    assert (await store.acquire_shard(8, 3, 1)).records == [b"new"]


async def test_store_below_the_known_version_keeps_its_map(store: Store) -> None:
    assert await store.exchange_slot_map(3, b"old", 9) == b"old"
    assert await store.exchange_slot_map(9, b"new", 1, 4) == b"old"
    assert await store.exchange_slot_map(9, b"new", 1, 3) == b"new"


async def test_initialized_store_does_not_join_again(store: Store) -> None:
    state = await store.read_state()
    await store.join_fleet(SlotMapRow(5, b"map", 1))
    assert await store.read_state() == state


async def test_commit_of_a_shard_without_a_row_is_missing(store: Store) -> None:
    assert await store.commit([build_batch(5, 99)]) == [Outcome(CommitStatus.COMMIT_MISSING)]


async def test_pipelined_batches_commit_in_order(store: Store) -> None:
    detector = RollbackDetector(store)
    batches = [build_batch(number, record=b"%d" % number) for number in range(1, 21)]
    batches[0].prompts = bytes(8 << 20)  # The other batches overtake this one.
    outcomes = await asyncio.gather(*(detector.commit([batch]) for batch in batches))
    assert outcomes == [[Outcome(CommitStatus.COMMITTED)]] * len(batches)
    with pytest.raises(StoreUnavailableError, match="previous batch"):
        await detector.commit([build_batch(22)])
    assert (await detector.acquire_shard(0, 1, 2)).records == [batch.record for batch in batches]


async def test_status_reports_the_size(store: Store) -> None:
    initial_bytes = (await store.read_status()).size_bytes
    await store.commit([build_batch(1, prompts=bytes(4 << 20))])
    assert (await store.read_status()).size_bytes > initial_bytes + (3 << 20)


async def test_space_of_dropped_prompts_is_reused(store: Store) -> None:
    text, sizes = random.Random(0).randbytes(1 << 20), []
    for number in range(1, 41):
        references = [(f"p{number}", index, number, index << 14, 1 << 14) for index in range(64)]
        parts = {"archived_prompts": references, "dropped_prompts": [f"p{number - 1}"]}
        await store.commit([build_batch(number, prompts=text, log_start=number, **parts)])
        await maintain_log(store, 0)
        if isinstance(store, PostgresStore):
            async with store._pool.use_connection() as connection:
                await connection.execute("VACUUM archived_prompts")  # Autovacuum would take longer.
        sizes.append((await store.read_status()).size_bytes)
    assert sizes[-1] < sizes[9] + 2 * len(text)


async def test_longest_program_key_is_stored(store: Store) -> None:
    key = "'\"\\\x1f" + "".join(map(chr, random.Random(0).sample(range(0x10000, 0x110000), 540)))
    parts = {"programs": [(key, DORMANT, b"state")], "archived_prompts": [(key, 1, 1, 0, 1)]}
    [outcome] = await store.commit(
        [build_batch(1, prompts=b"a", reads=[ReadProgram(key)], **parts)]
    )
    await maintain_log(store, 0)
    assert outcome.reads[0].programs == [StoredProgram(key, DORMANT, b"state")]
