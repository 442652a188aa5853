"""Packs and unpacks the data that the scripts make_*.py write."""

import json
import os
import signal
import subprocess
import tarfile
from pathlib import Path


def pack_fixture(cluster, name, programs, postgres=None):
    """Kill `cluster`, and archive its store with the description `programs`."""
    for pid in [pid for _, pid in cluster.read_pids()] + [cluster.pid]:
        os.kill(pid, signal.SIGKILL)
    (cluster.data_dir / "programs.json").write_text(json.dumps(programs))
    if postgres:
        dump = ["pg_dump", "--no-owner", "--file", cluster.data_dir / "dump.sql", postgres.url]
        subprocess.run(dump, check=True)
    with tarfile.open(Path(__file__).with_name(f"{name}.tar.xz"), "w:xz") as archive:
        stores = [path.name for path in cluster.data_dir.glob("store-*")]
        for entry in ("identity.json", "programs.json", *(["dump.sql"] if postgres else stores)):
            archive.add(cluster.data_dir / entry, entry)


def unpack_fixture(data_directory, postgres=None, prefix=""):
    """Return the fixture's programs. With `postgres`, load the store into that server."""
    name = "postgres" if postgres else "sqlite"
    with tarfile.open(Path(__file__).with_name(f"{prefix}{name}.tar.xz")) as archive:
        archive.extractall(data_directory, filter="data")
    if postgres:
        command = ["psql", "--quiet", "--file", data_directory / "dump.sql", postgres.url]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    return json.loads((data_directory / "programs.json").read_text())
