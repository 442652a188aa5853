"""A store that is put back without `plas restore`, beside the position files of its cell."""

import asyncio
import subprocess
from unittest.mock import Mock

import msgspec
import pytest

from plas.client import CallRequest, Client
from plas.deploy.local import LocalCluster
from plas.launcher import retired_stores
from plas.protocol.wire import ShardPosition
from plas.runtime.config import CellSettings, ClusterConfig, ConfigError
from plas.scheduler.server.position_file import PositionFile, PositionRecord
from tests.operations.helpers import run_plas
from tests.store.postgres_server import PostgresServer
from tests.store.test_postgres_proofs import connect_store
from tests.store.writer import open_and_acquire

REQUEST = CallRequest([{"role": "user", "content": "hello"}], max_tokens=3)
PROGRAM_IDS = [f"p{index}" for index in range(12)]


@pytest.mark.parametrize(("option", "starts_first"), [("--shards", False), ("--cells", True)])
def test_dump_from_before_a_resize_keeps_all_of_its_results(tmp_path, option, starts_first):
    with PostgresServer(tmp_path) as postgres:
        arguments = (tmp_path / "cluster", "--engines", 2, "--store", postgres.url)
        with LocalCluster(*arguments) as cluster, Client(cluster.url) as client:
            texts = [client.run_call(name, "c", REQUEST).text for name in PROGRAM_IDS]
            dump = subprocess.check_output(["pg_dump", "-Fc", postgres.url])
            assert run_plas("resize", "--data-dir", cluster.data_dir, option, 2).returncode == 0
        postgres.reset()
        subprocess.run(["pg_restore", "-d", postgres.url], input=dump, check=True)
        if starts_first:
            with pytest.raises(ConfigError, match="--clear-rollback"):
                LocalCluster(*arguments).start()
        with LocalCluster(*arguments, "--clear-rollback") as cluster, Client(cluster.url) as client:
            assert [client.get_call(name, "c").text for name in PROGRAM_IDS] == texts


@pytest.mark.parametrize(
    ("owner", "is_used"), [(("", 0), True), (("", 1), False), (("b", 0), False)]
)
def test_position_file_counts_only_for_its_own_cell(tmp_path, owner, is_used):
    slot_map, store = ClusterConfig([CellSettings()]).build_initial_map(), Mock()
    record = PositionRecord([ShardPosition(0, 0, 1, 90)], slot_map, ("", 0))
    (tmp_path / "position.json").write_bytes(msgspec.json.encode(record))
    PositionFile(tmp_path / "position.json", store, Mock(), owner, Mock()).report_positions()
    assert store.report_position.called == is_used


@pytest.mark.parametrize(("fleet_tag", "is_dropped"), [("own", True), ("other", False)])
def test_only_the_own_schema_of_a_retired_cell_is_dropped(tmp_path, fleet_tag, is_dropped):
    async def open_and_drop(url):
        async with connect_store(postgres, fleet_tag) as store:
            await open_and_acquire(store)
        await retired_stores._drop_schema(url, "plas_cell_0", "own")

    with PostgresServer(tmp_path) as postgres:
        asyncio.run(open_and_drop(postgres.url))
        assert postgres.execute("SELECT to_regnamespace('plas_cell_0') IS NULL") == [(is_dropped,)]
