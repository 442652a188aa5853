"""The store needs no catalog view that a hardened server hides from ordinary roles."""

import pytest

from tests.store.test_postgres_proofs import connect_store
from tests.store.writer import open_and_acquire

pytestmark = pytest.mark.anyio


@pytest.mark.parametrize("application_name", ["pg_dump", "psql"])
async def test_dump_is_detected_without_pg_stat_activity(postgres, application_name):
    async with connect_store(postgres) as store:
        await open_and_acquire(store)
    try:
        assert postgres.execute(
            "REVOKE SELECT ON pg_stat_activity, pg_database FROM PUBLIC",
            "GRANT USAGE ON SCHEMA plas_cell_0 TO PUBLIC",
            f"SET application_name = {application_name}",
            "SET ROLE pg_signal_backend",  # It cannot read other roles' statistics.
            "SELECT plas_cell_0.is_dump_running()",
        ) == [(application_name == "pg_dump",)]
    finally:
        postgres.execute("GRANT SELECT ON pg_stat_activity, pg_database TO PUBLIC")
