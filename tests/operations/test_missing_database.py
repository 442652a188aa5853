"""A reload or start that adds a cell without a database changes nothing."""

import pytest

from plas.deploy.local import LocalCluster
from tests.operations.helpers import run_plas, write_settings
from tests.store.postgres_server import PostgresServer


def test_new_model_is_rejected_until_its_database_exists(tmp_path):
    settings_path = write_settings(tmp_path, "[models.a]\n")
    with PostgresServer(tmp_path) as postgres:
        postgres.execute("CREATE DATABASE postgres0")
        options = ("--engines", 1, "--store", postgres.url + "{cell}", "--config", settings_path)
        with LocalCluster(tmp_path / "cluster", *options) as cluster:
            write_settings(tmp_path, "[models.a]\n[models.b]\n")
            result = run_plas("reload", "--data-dir", cluster.data_dir)
        write_settings(tmp_path, "[models.a]\n")
        with LocalCluster(tmp_path / "cluster", *options) as cluster:
            assert result.returncode == 2 and '"postgres1" does not exist' in result.stderr
            postgres.execute("CREATE DATABASE postgres1")
            write_settings(tmp_path, "[models.a]\n[models.b]\n")
            run_plas("reload", "--data-dir", cluster.data_dir).check_returncode()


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
    settings_path = write_settings(tmp_path, "[models.a]\n")
    with PostgresServer(tmp_path) as postgres:
        postgres.execute("CREATE ROLE limited", "CREATE DATABASE postgres0 OWNER limited")
        postgres.execute("CREATE SCHEMA plas_cell_1", *statements)
        options = ("--engines", 1, "--store", postgres.url + "{cell}", "--config", settings_path)
        with LocalCluster(tmp_path / "cluster", *options) as cluster:
            write_settings(tmp_path, "[models.a]\n[models.b]\n")
        result = run_plas("up", "--data-dir", cluster.data_dir, "--port", 0, *options)
        write_settings(tmp_path, "[models.a]\n")
        with LocalCluster(tmp_path / "cluster", *options):
            assert result.returncode == 2
            assert message in result.stderr
