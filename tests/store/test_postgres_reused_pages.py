"""PostgreSQL reuses a zeroed page, whose old index entries then lead to rows of other keys."""

import random
from functools import partial
from unittest.mock import AsyncMock

import pytest

from plas.store.interface import (
    ProgramStatus,
    ReadCallKeys,
    ReadExpired,
    ReadProgram,
    ReadProgramKeys,
    ReadPrompts,
    ReadResult,
    ReadResults,
    StoredProgram,
    StorePermanentError,
    StoreUnavailableError,
)
from plas.store.migrations.catalog import list_migrations
from plas.store.postgres.migration import migrate_schema
from plas.store.postgres.replicated import ReplicatedStore
from tests.store.test_postgres_lost_rows import assert_read_fails
from tests.store.test_postgres_proofs import connect_store
from tests.store.writer import LAYOUT, build_batch, open_and_acquire, retry_until_available

pytestmark = pytest.mark.anyio


@pytest.fixture
async def store(postgres):
    async with connect_store(postgres) as store:
        await open_and_acquire(store)
        yield store


def lose_rows(postgres, table):
    """Empty `table` but keep its index entries. TRUNCATE skips an index that is not live."""
    statement = "UPDATE pg_index SET indislive = {} WHERE indrelid = 'plas_cell_0.{}'::regclass"
    postgres.execute(
        statement.format("false", table),
        f"TRUNCATE plas_cell_0.{table}",
        statement.format("true", table),
    )


async def execute_statement(store, statement):
    async with store._pool.use_connection() as connection:
        await connection.execute(statement)


async def commit_and_archive(store, number, **parts):
    [outcome] = await store.commit([build_batch(number, **parts)])
    await execute_statement(store, "CALL update_archive(0)")
    return outcome.reads


async def write_rows(store, number, key):
    """Add one row to each table. The result's ID is `number`."""
    value = key.encode()
    await commit_and_archive(
        store,
        number,
        record=value,
        prompts=value,
        programs=[(key, ProgramStatus.DORMANT, value)],
        results=[(number, value)],
        call_keys=[(key, value * 16)],
        archived_prompts=[(key, 0, number, 0, 1)],
    )


def list_reads(number, key):
    return [
        ReadResults([number]),
        ReadProgram(key, [key.encode() * 16]),
        ReadCallKeys(key),
        ReadPrompts([(key, 0, 0, 0, 1)]),
    ]


@pytest.mark.parametrize(
    ("table", "read"),
    [
        ("results_0", ReadResults([1])),
        ("programs", ReadProgram("a")),
        ("call_index", ReadProgram("other", [b"a" * 16])),
        ("archived_prompts", ReadPrompts([("a", 0, 0, 0, 1)])),
        ("log_0", ReadPrompts([("other", 0, 1, 0, 1)])),
    ],
)
async def test_read_of_a_replaced_row_fails(postgres, store, table, read):
    await write_rows(store, 1, "a")
    lose_rows(postgres, table)
    await write_rows(store, 2, "b")
    await assert_read_fails(store, 3, read, "has lost a row|lacks commit 1")


@pytest.mark.parametrize(
    "table", ["results_0", "programs", "call_index", "archived_prompts", "stored_keys"]
)
async def test_drop_of_a_replaced_row_keeps_the_other_row(postgres, store, table):
    await write_rows(store, 1, "a")
    lose_rows(postgres, table)
    await write_rows(store, 2, "b")
    expected = await commit_and_archive(store, 3, reads=list_reads(2, "b"))
    drops = {"dropped_results": [1], "dropped_programs": ["a"], "dropped_prompts": ["a"]}
    await commit_and_archive(store, 4, **drops)
    assert await commit_and_archive(store, 5, reads=list_reads(2, "b")) == expected
    assert await commit_and_archive(store, 6, reads=list_reads(1, "a")) == [ReadResult()] * 4
    assert postgres.execute("SELECT count(*) FROM plas_cell_0.stored_keys") == [(5,)]


@pytest.mark.parametrize("other_keys", [[], ["b"]])
async def test_lost_program_stays_in_the_list_of_keys(postgres, store, other_keys):
    await write_rows(store, 1, "a")
    if other_keys:
        lose_rows(postgres, "programs")
    else:
        postgres.execute("DELETE FROM plas_cell_0.programs")
    rows = [(key, ProgramStatus.DORMANT, b"") for key in ("a", *other_keys)]
    reads = await commit_and_archive(store, 2, programs=rows[1:], reads=[ReadProgramKeys("", 10)])
    assert reads == [ReadResult([StoredProgram(*row) for row in rows])]


async def test_lost_call_keys_of_a_program_are_read_from_their_copy(postgres, store):
    await write_rows(store, 1, "a")
    lose_rows(postgres, "call_index")
    await write_rows(store, 2, "b")
    reads = await commit_and_archive(store, 3, reads=[ReadCallKeys("a")])
    assert reads == [ReadResult(values=[b"a" * 16])]


async def test_tombstone_of_a_replaced_program_keeps_the_other_row(postgres, store):
    await write_rows(store, 1, "a")
    lose_rows(postgres, "programs")
    await write_rows(store, 2, "b")
    rows = [("a", ProgramStatus.DELETED, b""), ("b", ProgramStatus.DORMANT, b"b")]
    reads = [ReadProgram(key) for key in "ab"]
    results = await commit_and_archive(store, 3, programs=rows[:1], reads=reads)
    assert results == [ReadResult([StoredProgram(*row)]) for row in rows]


async def test_expired_programs_exclude_a_row_of_another_shard(postgres, store):
    await write_rows(store, 1, "a")
    lose_rows(postgres, "programs")
    await store.acquire_shard(1, 0, 1)
    await store.commit([build_batch(1, shard=1, programs=[("b", ProgramStatus.DORMANT, b"b")])])
    assert await commit_and_archive(store, 2, reads=[ReadExpired(1 << 40, 10)]) == [ReadResult()]


async def test_archive_does_not_skip_a_replaced_commit(postgres, store):
    await store.commit([build_batch(1, prompts=b"a", archived_prompts=[("a", 0, 1, 0, 1)])])
    lose_rows(postgres, "log_0")
    with pytest.raises(StorePermanentError, match="lacks commit 1"):
        await write_rows(store, 2, "b")


@pytest.mark.parametrize("table", ["log_heads", "shards"])
async def test_commit_without_its_metadata_row_fails(postgres, store, table):
    postgres.execute(f"DELETE FROM plas_cell_0.{table}")
    with pytest.raises(StorePermanentError, match=f"table {table} has lost a row"):
        await store.commit([build_batch(1)])


async def test_log_is_not_trimmed_without_its_archive_position(postgres, store):
    await write_rows(store, 1, "a")
    postgres.execute("DELETE FROM plas_cell_0.archive_positions")
    with pytest.raises(StorePermanentError, match="table archive_positions has lost a row"):
        await execute_statement(store, "CALL trim_log(0, 0, 0)")


def overwrite_toast_chunk(postgres, table):
    [(toast_table,)] = postgres.execute(
        f"SELECT reltoastrelid::regclass FROM pg_class WHERE oid = 'plas_cell_0.{table}'::regclass"
    )
    postgres.execute(
        "SET allow_system_table_mods = on",
        f"UPDATE pg_class SET relkind = 'r' WHERE oid = '{toast_table}'::regclass",
        f"""UPDATE {toast_table} SET chunk_data = overlay(chunk_data PLACING 'other' FROM 1)
            WHERE chunk_seq = 30""",
        f"UPDATE pg_class SET relkind = 't' WHERE oid = '{toast_table}'::regclass",
    )


def set_toast_index_flag(postgres, table, assignment):
    postgres.execute(
        f"""UPDATE pg_index SET {assignment} FROM pg_class
            WHERE indrelid = reltoastrelid AND oid = 'plas_cell_0.{table}'::regclass"""
    )


@pytest.mark.parametrize(
    ("table", "read"),
    [
        ("results_0", ReadResults([1])),
        ("programs", ReadProgram("a")),
        ("programs", ReadExpired(1 << 40, 1)),
        ("archived_prompts", ReadPrompts([("a", 0, 0, 0, 0)])),
        ("log_0", ReadPrompts([("other", 0, 1, 40_000, 100_000)])),
    ],
)
async def test_value_with_a_foreign_toast_chunk_is_rejected(postgres, store, caplog, table, read):
    value = random.Random(0).randbytes(100_000)
    await commit_and_archive(
        store,
        1,
        prompts=bytes(40_000) + value + bytes(40_000),
        programs=[("a", ProgramStatus.DORMANT, value)],
        results=[(1, value)],
        archived_prompts=[("a", 0, 1, 40_000, len(value))],
    )
    [result] = await commit_and_archive(store, 2, reads=[read])
    assert result.values + [program.state for program in result.programs] == [value]
    overwrite_toast_chunk(postgres, table)
    if isinstance(read, ReadExpired):
        assert await commit_and_archive(store, 3, reads=[read]) == [
            ReadResult([StoredProgram("a", ProgramStatus.DORMANT, b"")])
        ]
        assert "does not match its checksum" in caplog.text
    else:
        await assert_read_fails(store, 3, read, "does not match its checksum")


async def test_damaged_program_does_not_block_the_expiry_of_others(postgres, store):
    states = {"damaged": random.Random(0).randbytes(100_000), "intact": b"state"}
    rows = [(key, ProgramStatus.DORMANT, state) for key, state in states.items()]
    await commit_and_archive(store, 1, programs=rows)
    overwrite_toast_chunk(postgres, "programs")
    [result] = await commit_and_archive(store, 2, reads=[ReadExpired(1 << 40, 10)])
    assert "intact" in [program.key for program in result.programs], result.error


async def test_loss_on_a_second_member_causes_no_further_handover(postgres, store):
    await write_rows(store, 1, "a")
    postgres.execute("DELETE FROM plas_cell_0.results")
    store._pool.report_damage = partial(ReplicatedStore._report_damage, store)
    batch = build_batch(2, reads=[ReadResults([1])])
    with pytest.raises(StoreUnavailableError, match="has lost a row"):
        await execute_statement(store, "SELECT check_newest_results(0)")
    with pytest.raises(StoreUnavailableError, match="has lost a row"):
        await store.commit([batch])
    postgres.execute("UPDATE plas_cell_0.loss_reports SET host_index = 1")
    with pytest.raises(StorePermanentError, match="two store members lack data"):
        await execute_statement(store, "SELECT check_newest_results(0)")
    await assert_read_fails(store, 2, ReadResults([1]), "has lost a row")


async def test_loss_that_a_standby_shares_causes_no_handover(postgres, store):
    await write_rows(store, 1, "a")
    postgres.execute("DELETE FROM plas_cell_0.results")
    store._pool.report_damage = AsyncMock()
    store._pool.host_urls.append(postgres.url)
    await assert_read_fails(store, 2, ReadResults([1]), "has lost a row")
    store._pool.report_damage.assert_not_called()


async def test_second_member_rebuilds_its_toast_index(postgres, store):
    value = random.Random(0).randbytes(20_000)
    set_toast_index_flag(postgres, "results_0", "indisready = false")
    await store.commit([build_batch(1, results=[(1, value)])])
    set_toast_index_flag(postgres, "results_0", "indisready = true")
    store._pool.report_damage = partial(ReplicatedStore._report_damage, store)
    batch = build_batch(2, reads=[ReadResults([1])])
    for _ in range(2):
        postgres.execute("UPDATE plas_cell_0.loss_reports SET host_index = 1")
        with pytest.raises(StoreUnavailableError, match="missing chunk"):
            await store.commit([batch])
    [outcome] = await store.commit([batch])
    assert outcome.reads == [ReadResult(values=[value])]


async def test_value_that_only_its_toast_index_has_lost_is_not_reported_as_lost(postgres, store):
    value = random.Random(0).randbytes(20_000)
    set_toast_index_flag(postgres, "results_0", "indisready = false")
    await store.commit([build_batch(1, results=[(1, value)])])
    set_toast_index_flag(postgres, "results_0", "indisready = true")
    batch = build_batch(2, reads=[ReadResults([1])])
    [outcome] = await retry_until_available(lambda: store.commit([batch]))
    assert outcome.reads == [ReadResult(values=[value])]


async def test_read_of_a_lost_row_does_not_fail_other_reads(postgres, store):
    await write_rows(store, 1, "a")
    lose_rows(postgres, "results_0")
    await write_rows(store, 2, "b")
    reads = await commit_and_archive(store, 3, reads=[ReadResults([2, 1]), ReadResults([2])])
    assert reads[0].error and not reads[0].values
    assert reads[1] == ReadResult(values=[b"b"])


async def test_loss_of_another_row_on_a_second_member_causes_a_handover(postgres, store):
    await store.commit([build_batch(1, results=[(1, b"a"), (2, b"b")])])
    store._pool.report_damage = partial(ReplicatedStore._report_damage, store)
    for result_id in (1, 2):
        postgres.execute("UPDATE plas_cell_0.loss_reports SET host_index = 1")
        postgres.execute(f"DELETE FROM plas_cell_0.results WHERE id = {result_id}")
        with pytest.raises(StoreUnavailableError, match="has lost a row"):
            await store.commit([build_batch(2, reads=[ReadResults([result_id])])])


async def create_earlier_schema(store, monkeypatch):
    with monkeypatch.context() as patch:
        migrations = [item for item in list_migrations("postgres", None) if item[0] <= 12]
        patch.setattr("plas.store.postgres.migration.list_migrations", lambda *_: migrations)
        async with store._pool.use_connection() as connection:
            await migrate_schema(connection, "plas_cell_0", LAYOUT)


@pytest.mark.parametrize("has_lost_chunks", [False, True])
async def test_migration_adds_the_checksums_of_large_values(postgres, monkeypatch, has_lost_chunks):
    value = f"'\\x{random.Random(0).randbytes(100_000).hex()}'"
    async with connect_store(postgres) as store:
        await create_earlier_schema(store, monkeypatch)
        set_toast_index_flag(postgres, "programs", f"indisready = {not has_lost_chunks}")
        postgres.execute(
            f"INSERT INTO plas_cell_0.results VALUES (1, 0, 0, {value})",
            f"INSERT INTO plas_cell_0.programs VALUES (0, 0, 1, 'a', {value})",
            f"INSERT INTO plas_cell_0.archived_prompts VALUES (0, 'a', {value}, 0)",
        )
        set_toast_index_flag(postgres, "programs", "indisready = true")
        await store.open(LAYOUT)
    [(expected, *checksums)] = postgres.execute(
        "SET search_path = plas_cell_0",
        f"""SELECT compute_checksums({value}), r.checksums, content_checksums, p.checksums
            FROM results r, programs p, archived_prompts""",
    )
    assert checksums == [expected, expected, None if has_lost_chunks else expected]
