"""A fleet whose PostgreSQL has lost rows can still be resized, and deletes their programs."""

import pytest

from plas.client import ApiError, CallRequest, Client
from plas.deploy.local import LocalCluster
from tests.operations.helpers import run_plas
from tests.store.postgres_server import PostgresServer

REQUEST = CallRequest([{"role": "user", "content": "hello"}], max_tokens=3)
PROGRAM_IDS = [f"p{index}" for index in range(12)]


def resubmit_call(client, program_id, call_id):
    """Return the call's text, or the code of its error."""
    try:
        return client.run_call(program_id, call_id, REQUEST).text
    except ApiError as error:
        return error.code


@pytest.mark.parametrize("table", ["programs", "results"])
def test_resize_moves_programs_with_lost_rows(tmp_path, table):
    with PostgresServer(tmp_path) as postgres:
        arguments = (tmp_path / "cluster", "--engines", 2, "--store", postgres.url)
        with LocalCluster(*arguments) as cluster, Client(cluster.url) as client:
            for name in PROGRAM_IDS:
                client.run_call(name, "first", REQUEST)
            postgres.execute("DELETE FROM plas_cell_0.results")
            expected = [client.run_call(name, "second", REQUEST).text for name in PROGRAM_IDS]
            for name in PROGRAM_IDS:
                client.finish_program(name)
            if table == "programs":
                postgres.execute("DELETE FROM plas_cell_0.programs")
                expected = ["data_lost"] * len(PROGRAM_IDS)
            run_plas("resize", "--data-dir", cluster.data_dir, "--cells", 2).check_returncode()
            assert postgres.execute("SELECT key FROM plas_cell_1.programs")
            assert [resubmit_call(client, name, "second") for name in PROGRAM_IDS] == expected
            for name in PROGRAM_IDS:
                assert resubmit_call(client, name, "first") == "data_lost"
                client.delete_program(name)
                assert resubmit_call(client, name, "first") == "program_deleted"
