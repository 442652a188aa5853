"""What `plas up` accepts at a start, and what it leaves behind."""

import httpx
import pytest

from plas.deploy.local import LocalCluster
from plas.launcher import resize as local_resize
from plas.runtime.config import ConfigError, load_config
from tests.engine.helpers import TIMEOUT_S
from tests.operations.helpers import get_status, write_settings
from tests.operations.test_copies import ARGUMENTS, create_programs, list_statuses
from tests.operations.test_resize import resize_cluster
from tests.store.postgres_server import PostgresServer


def test_option_that_states_an_earlier_resize_blocks_no_later_one(start_cluster):
    cluster = start_cluster(*ARGUMENTS)
    resize_cluster(cluster.data_dir, "--shards", 2)
    cluster.stop()
    with LocalCluster(cluster.data_dir, *ARGUMENTS, "--shards", 2) as restarted:
        resize_cluster(cluster.data_dir, "--shards", 3)
        restarted.start()
        assert get_status(restarted.url)["shard_count"] == 3


@pytest.mark.parametrize("line", ["retention_s = inf", "retention_s = 1e300", "time_scale = inf"])
def test_unbounded_number_is_rejected(tmp_path, line):
    with pytest.raises(ConfigError, match=line.split()[0]):
        load_config(write_settings(tmp_path, f"{line}\n[[cells]]"))


def test_stream_ends_with_an_error_event_when_up_stops(start_cluster):
    cluster = start_cluster("--engines", 1)
    body = {
        "model": "any",
        "messages": [{"role": "user", "content": "task"}],
        "stream": True,
        "max_tokens": 30_000,
        "simulation": {"output_tokens": 30_000},
    }
    url = f"{cluster.url}/v1/chat/completions"
    with httpx.stream("POST", url, json=body, timeout=TIMEOUT_S, trust_env=False) as response:
        lines = response.raise_for_status().iter_lines()
        next(lines)
        cluster.stop()
        assert any("gateway_stopping" in line for line in lines)


def test_schema_of_a_retired_cell_is_dropped_also_after_an_interruption(tmp_path, monkeypatch):
    def raise_interruption(*_arguments):
        raise InterruptedError

    with (
        PostgresServer(tmp_path) as postgres,
        LocalCluster(
            tmp_path / "data", *ARGUMENTS, "--cells=2", "--store", postgres.url
        ) as cluster,
    ):
        program_ids = create_programs(cluster.url, "p")
        monkeypatch.setattr(local_resize, "_remove_stores", raise_interruption)
        with pytest.raises(InterruptedError):
            local_resize.resize_local_cluster(cluster.data_dir, None, 1, None, None, None)
        resize_cluster(cluster.data_dir, "--cells", 1)
        query = "SELECT nspname FROM pg_namespace WHERE nspname LIKE 'plas_cell_%'"
        assert postgres.execute(query) == [("plas_cell_0",)]
        assert list_statuses(cluster.url, program_ids) == {200}
