"""The wrappers through which Patroni runs PostgreSQL's programs."""

import errno
import json
import subprocess
from unittest.mock import patch

import pytest

from plas.deploy.member.context import MemberContext
from plas.deploy.member.patroni import write_patroni_config
from plas.deploy.member.processes import build_unprivileged_command, run_to_completion
from plas.runtime.config import CellSettings, ClusterConfig, StoreMemberSettings


@pytest.fixture
def context(tmp_path):
    members = [
        StoreMemberSettings(name=f"db{index}", host=f"127.0.0.{index}") for index in (1, 2, 3)
    ]
    cell = CellSettings(store="postgres", schedulers=["127.0.0.1:1"], store_members=members)
    config = ClusterConfig(cells=[cell], secret="test secret")
    context = MemberContext(config, 0, "db1", tmp_path)
    context.prepare_directories()
    return context


@pytest.mark.parametrize("name", ["postgres", "pg_basebackup", "pg_rewind"])
def test_wrapper_executes_no_file_in_the_data_directory(context, name):
    settings = json.loads(write_patroni_config(context, "promotion", "rewind").read_bytes())
    for path in context.run_directory.iterdir():
        if not path.is_symlink():
            path.chmod(0o600)  # Has the effect of the mount option `noexec`.
    command = build_unprivileged_command([settings["postgresql"]["bin_name"][name], "--help"])
    assert f"{name} [OPTION]" in subprocess.check_output(command, text=True)


@pytest.mark.anyio
async def test_service_file_is_complete_after_the_disk_was_full(context):
    context.log_directory.mkdir()
    command = ["sh", "-c", 'grep connect_timeout "$PGSERVICEFILE"']
    error = OSError(errno.ENOSPC, "No space left on device")
    with (
        patch("pathlib.Path.write_bytes", side_effect=error),
        pytest.raises(OSError, match="space"),
    ):
        await run_to_completion(context, "patroni", command)
    await run_to_completion(context, "patroni", command)


@pytest.mark.parametrize(
    ("state", "is_standby", "expected_output"),
    [
        ("shut down", False, "started\n"),
        ("in production", True, "started\n"),
        ("in production", False, ""),
        ("shut down in recovery", False, ""),
    ],
)
def test_primary_starts_only_after_a_clean_shutdown(
    context, tmp_path, state, is_standby, expected_output
):
    context.postgres_bin_directory = tmp_path
    for name, output in (("postgres", "started"), ("pg_controldata", f"cluster state: {state}")):
        (tmp_path / name).write_text(f"#!/bin/sh\necho {output}\n")
        (tmp_path / name).chmod(0o700)
    if is_standby:
        (tmp_path / "standby.signal").touch()
    write_patroni_config(context, "promotion", "rewind")
    command = [context.run_directory / "postgres", "-D", tmp_path, "--config-file=postgresql.conf"]
    assert subprocess.run(command, capture_output=True, text=True).stdout == expected_output
