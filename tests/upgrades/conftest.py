import subprocess
from pathlib import Path

import pytest

from tests.upgrades.next_release import write_next_release

PREVIOUS_RELEASE_COMMIT = "2211888401b92e8444d2ab89323f316b5a86fb9c"
"""Release 0.5.0, whose protocol is `MIN_PROTOCOL_VERSION`."""


@pytest.fixture(scope="package")
def next_release(tmp_path_factory):
    return write_next_release(tmp_path_factory.mktemp("next-release"))


@pytest.fixture(scope="package")
def previous_release(tmp_path_factory):
    """Its source directory, from the Git history. It runs with this release's dependencies."""
    git = ["git", "-C", Path(__file__).parents[2]]
    if subprocess.run([*git, "cat-file", "-e", PREVIOUS_RELEASE_COMMIT]).returncode:
        pytest.skip(f"needs the commit {PREVIOUS_RELEASE_COMMIT}: use a clone with full history")
    directory = tmp_path_factory.mktemp("previous-release")
    archive = subprocess.check_output([*git, "archive", PREVIOUS_RELEASE_COMMIT, "src"])
    subprocess.run(["tar", "-x", "-C", directory], input=archive, check=True)
    return directory / "src"
