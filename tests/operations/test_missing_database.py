"""A resize or start that adds a cell without a database changes nothing."""

import pytest

from plas.deploy.local import LocalCluster
from tests.operations.helpers import run_plas
from tests.store.postgres_server import PostgresServer


def test_new_cell_is_rejected_until_its_database_exists(tmp_path):
    resize = ("resize", "--data-dir", tmp_path / "cluster", "--cells", 2)
    with PostgresServer(tmp_path) as postgres:
        postgres.execute("CREATE DATABASE postgres0")
        options = ("--engines", 2, "--store", postgres.url + "{cell}")
        with LocalCluster(tmp_path / "cluster", *options):
            result = run_plas(*resize)
        with LocalCluster(tmp_path / "cluster", *options):
            assert result.returncode == 2 and '"postgres1" does not exist' in result.stderr
            postgres.execute("CREATE DATABASE postgres1")
            run_plas(*resize).check_returncode()


@pytest.mark.parametrize(
    ("statements", "message"),
    [
        (["CREATE DATABASE other"], "does not exist"),
        (
            ["CREATE DATABASE postgres1", "ALTER DATABASE postgres1 SET role = limited"],
            "privilege CREATE",
        ),
        (
            [
                "CREATE DATABASE postgres1 OWNER limited TEMPLATE postgres",
                "ALTER DATABASE postgres1 SET role = limited",
            ],
            "privilege USAGE on the schema plas_cell_1",
        ),
        (["CREATE DATABASE postgres1 ENCODING LATIN1 LOCALE 'C' TEMPLATE template0"], "LATIN1"),
    ],
)
def test_start_with_an_unusable_database_stores_no_cell(tmp_path, statements, message):
    with PostgresServer(tmp_path) as postgres:
        postgres.execute("CREATE ROLE limited", "CREATE DATABASE postgres0 OWNER limited")
        postgres.execute("CREATE SCHEMA plas_cell_1", *statements)
        options = ("--engines", 2, "--store", postgres.url + "{cell}")
        result = run_plas(
            "up", "--data-dir", tmp_path / "cluster", "--port=0", "--cells=2", *options
        )
        with LocalCluster(tmp_path / "cluster", *options):
            assert result.returncode == 2
            assert message in result.stderr
