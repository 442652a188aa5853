"""PostgreSQL's planner statistics must not keep text that a deletion removes."""

import pytest

from tests.store.servers import LAYOUT
from tests.store.test_postgres_proofs import connect_store
from tests.store.test_postgres_reused_pages import create_earlier_schema

pytestmark = pytest.mark.anyio

IS_TEXT_COLUMN = "attname IN ('record', 'prompts', 'body', 'state', 'content')"


async def test_statistics_hold_no_text_after_the_migration(postgres, monkeypatch):
    query = f"SELECT DISTINCT attname FROM pg_stats WHERE {IS_TEXT_COLUMN}"
    async with connect_store(postgres) as store:
        await create_earlier_schema(store, monkeypatch)
        postgres.execute(
            "SET search_path = plas_cell_0",
            "INSERT INTO log VALUES (1, 0, 0, '{}', 'text', 'text')",
            "INSERT INTO results VALUES (1, 0, 0, 'text')",
            "INSERT INTO programs VALUES (0, 0, 1, 'a', 'text')",
            "INSERT INTO archived_prompts VALUES (0, 'a', 'text', 0)",
        )
        assert len(postgres.execute("ANALYZE", query)) == 5
        await store.open(LAYOUT)
    assert postgres.execute("ANALYZE", query) == []
    assert postgres.execute(
        f"""SELECT DISTINCT attstorage FROM pg_attribute JOIN pg_class ON oid = attrelid
            WHERE relnamespace = 'plas_cell_0'::regnamespace AND {IS_TEXT_COLUMN}"""
    ) == [("e",)]


async def test_view_on_a_text_column_does_not_prevent_the_migration(postgres, monkeypatch):
    async with connect_store(postgres) as store:
        await create_earlier_schema(store, monkeypatch)
        postgres.execute(
            "SET search_path = plas_cell_0",
            "CREATE VIEW result_sizes AS SELECT length(body) FROM results",
            "INSERT INTO results VALUES (1, 0, 0, 'text')",
        )
        await store.open(LAYOUT)
    assert postgres.execute("ANALYZE", f"SELECT attname FROM pg_stats WHERE {IS_TEXT_COLUMN}") == []
