"""Write a fixture of test_upgraded_translations.py. Run this once for each release:

git worktree add /tmp/released 74a496b
PYTHONPATH=/tmp/released/src python tests/store/upgrade/make_translation_fixtures.py 0.2.0
"""

import sys
import tempfile
from importlib import import_module
from pathlib import Path

import httpx
from fixtures import pack_fixture
from translations import send_cases

if __name__ == "__main__":
    release = sys.argv[1]
    local = import_module("plas.cluster.local" if release == "0.1.0" else "plas.deploy.local")
    arguments = ("--engines", 4, "--shards", 2, "--time-scale", 20, "--store", "sqlite")
    with (
        tempfile.TemporaryDirectory() as path,
        local.LocalCluster(Path(path) / "cluster", *arguments) as cluster,
        httpx.Client(base_url=cluster.url, timeout=60, trust_env=False) as client,
    ):
        pack_fixture(cluster, f"translations-{release}-sqlite", send_cases(client))
