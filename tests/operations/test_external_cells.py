"""`plas up` runs the cells that its external PostgreSQL has, whatever its data directory lists."""

import subprocess

import pytest

from plas.client import Client
from plas.deploy.local import LocalCluster
from plas.runtime.config import ConfigError
from tests.operations.helpers import run_plas
from tests.operations.test_external_restore import PROGRAM_IDS, REQUEST
from tests.store.postgres_server import PostgresServer


def run_calls(cluster, call_id="c"):
    with Client(cluster.url) as client:
        return [client.run_call(name, call_id, REQUEST).text for name in PROGRAM_IDS]


def read_calls(cluster):
    with Client(cluster.url) as client:
        return [client.get_call(name, "c").text for name in PROGRAM_IDS]


def resize_cluster(cluster, cell_count):
    assert run_plas("resize", "--data-dir", cluster.data_dir, "--cells", cell_count).returncode == 0


@pytest.mark.parametrize("starts_first", [False, True])
def test_dump_from_before_a_shrink_keeps_all_of_its_results(tmp_path, starts_first):
    with PostgresServer(tmp_path) as postgres:
        arguments = (tmp_path / "cluster", "--engines", 2, "--cells", 2, "--store", postgres.url)
        with LocalCluster(*arguments) as cluster:
            texts = run_calls(cluster)
            dump = subprocess.check_output(["pg_dump", "-Fc", postgres.url])
            resize_cluster(cluster, 1)
        postgres.reset()
        subprocess.run(["pg_restore", "-d", postgres.url], input=dump, check=True)
        if starts_first:
            with pytest.raises(ConfigError, match="--clear-rollback"):
                LocalCluster(*arguments).start()
        with LocalCluster(*arguments, "--clear-rollback") as cluster:
            assert read_calls(cluster) == texts
            assert all(run_calls(cluster, "new"))


def test_new_data_directory_runs_the_added_cell(tmp_path):
    with PostgresServer(tmp_path) as postgres:
        options = ("--engines", 2, "--store", postgres.url)
        with LocalCluster(tmp_path / "lost", *options) as cluster:
            texts = run_calls(cluster)
            resize_cluster(cluster, 2)
        with pytest.raises(ConfigError, match="--adopt"):
            LocalCluster(tmp_path / "new", *options).start()
        for cell in (0, 1):
            arguments = ("--config", tmp_path / "new/cluster.toml", "--cell", cell, "--adopt")
            assert run_plas("store", *arguments).returncode == 0
        with LocalCluster(tmp_path / "new", *options) as cluster:
            assert read_calls(cluster) == texts
