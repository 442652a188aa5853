"""A store that has lost acknowledged commits stays stopped until an operator clears the stop."""

import asyncio
import shutil

import httpx
import pytest

from plas.bench.chaos.nodes import Nodes, wait_until
from plas.client import Client
from plas.runtime.config import ConfigError
from plas.store.interface import SchedulerRow, StorePermanentError
from plas.store.postgres.client import PostgresStore
from plas.store.rollback import RollbackDetector
from tests.operations.helpers import run_chain, run_plas
from tests.store.servers import LAYOUT
from tests.store.writer import build_batch, open_and_acquire, retry_until_available

SCHEDULER = SchedulerRow("s", 9, "h:1", False)


@pytest.mark.anyio
@pytest.mark.parametrize(
    "operation",
    [
        lambda owner, peer: owner.commit([build_batch(3)]),
        lambda owner, peer: owner.send_heartbeat(SCHEDULER),
        lambda owner, peer: peer.send_heartbeat(SCHEDULER),
        lambda owner, peer: peer.acquire_shard(0, 1, 2),
    ],
)
async def test_any_operation_detects_a_rollback_and_stops_later_schedulers(postgres, operation):
    owner, peer, restarted = stores = [
        RollbackDetector(PostgresStore(postgres.url, 0)) for _ in range(3)
    ]
    await open_and_acquire(owner)
    for number in (1, 2):
        await owner.commit([build_batch(number)])
    await peer.send_heartbeat(SCHEDULER)
    postgres.execute(
        "UPDATE plas_cell_0.shards SET commit_number = 1 WHERE shard = 0",
        "DELETE FROM plas_cell_0.log WHERE number = 2",
    )
    for attempt in (lambda: operation(owner, peer), lambda: restarted.open(LAYOUT)):
        with pytest.raises(StorePermanentError, match="lost acknowledged commit 2"):
            await retry_until_available(attempt)
    await asyncio.gather(*(store.close() for store in stores))


@pytest.mark.parametrize("command", ["store", "up"])
def test_acknowledged_call_is_not_rerun_until_the_operator_clears_the_stop(
    start_cluster, tmp_path, command
):
    cluster = start_cluster("--engines", 1, "--time-scale", 20)
    nodes, backup_dir = Nodes(cluster), tmp_path / "backup"
    run_plas("backup", "--data-dir", cluster.data_dir, backup_dir).check_returncode()
    with Client(cluster.url) as client:
        run_chain(client, "lost", 1)
        [store] = nodes.list_nodes("store")
        with nodes.suspend_restarts():
            store.kill()
            shutil.rmtree(store.data_dir)
            (backup_dir / store.name).rename(store.data_dir)
        log_path = cluster.data_dir / "logs" / "scheduler-0.log"
        wait_until(
            lambda: log_path.read_text().count("--clear-rollback") >= 3,
            "restarted schedulers have stopped too",
        )
        with pytest.raises(httpx.HTTPError, match=r"timed out|503"):
            url = f"{cluster.url}/v1/programs/lost/calls/c0"
            httpx.get(url, timeout=2, trust_env=False).raise_for_status()
    if command == "store":
        run_plas("store", "--config", cluster.config_path, "--clear-rollback").check_returncode()
    else:
        with pytest.raises(ConfigError, match="--clear-rollback"):
            cluster.start()
        cluster = start_cluster("--engines", 1, "--data-dir", cluster.data_dir, "--clear-rollback")
    with Client(cluster.url) as client:
        assert run_chain(client, "new", 1)[0].status == "completed"
