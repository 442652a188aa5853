"""Write the fixtures of test_upgraded_call_ids.py: data on which a released version was killed.

The script imports the modules of that release, such as 0.2.0:

git worktree add /tmp/released 74a496b
PYTHONPATH=/tmp/released/src:/tmp/released python tests/store/upgrade/make_call_fixtures.py 0.2.0
"""

import sys
import tempfile
import time
from importlib import import_module
from pathlib import Path

import httpx
from conversations import KINDS, run_conversations
from fixtures import pack_fixture

from tests.store.postgres_server import PostgresServer

TIME_SCALE = 20
IDLE_TIMEOUT_S = 4
RELEASES = {
    "0.1.0": ("plas.cluster.local", [kind for kind in KINDS if kind != "new_instructions"]),
    "0.2.0": ("plas.deploy.local", KINDS),
    "0.3.0": ("plas.deploy.local", KINDS),
    "0.4.0": ("plas.deploy.local", KINDS),
}


def write_fixture(directory, release, postgres=None):
    module_name, kinds = RELEASES[release]
    name = f"calls-{release}-{'postgres' if postgres else 'sqlite'}"
    settings_path = directory / "settings.toml"
    settings_path.write_text(f"policy.idle_timeout_s = {IDLE_TIMEOUT_S * TIME_SCALE}")
    arguments = ["--engines", 4, "--shards", 2, "--time-scale", TIME_SCALE]
    arguments += ["--config", settings_path, "--store", postgres.url if postgres else "sqlite"]
    with (
        import_module(module_name).LocalCluster(directory / name, *arguments) as cluster,
        httpx.Client(base_url=cluster.url, timeout=60, trust_env=False) as client,
    ):
        calls = run_conversations(client, ("finished", "deleted", "idle"), kinds)
        time.sleep(2 * IDLE_TIMEOUT_S)
        calls += run_conversations(client, ["live"], kinds)
        pack_fixture(cluster, name, calls, postgres)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as path, PostgresServer(Path(path)) as server:
        write_fixture(Path(path), sys.argv[1])
        write_fixture(Path(path), sys.argv[1], server)
