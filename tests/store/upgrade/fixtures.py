"""Unpacks the data that make_fixtures.py and make_call_fixtures.py wrote."""

import json
import subprocess
import tarfile
from pathlib import Path


def unpack_fixture(data_directory, postgres=None, prefix=""):
    """Return the fixture's programs. With `postgres`, load the store into that server."""
    name = "postgres" if postgres else "sqlite"
    with tarfile.open(Path(__file__).with_name(f"{prefix}{name}.tar.xz")) as archive:
        archive.extractall(data_directory, filter="data")
    if postgres:
        command = ["psql", "--quiet", "--file", data_directory / "dump.sql", postgres.url]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    return json.loads((data_directory / "programs.json").read_text())
