"""The wrappers through which Patroni runs PostgreSQL's programs."""

import json
import subprocess

import pytest

from plas.deploy.member.context import MemberContext
from plas.deploy.member.patroni import write_patroni_config
from plas.deploy.member.processes import build_unprivileged_command
from plas.runtime.config import CellSettings, ClusterConfig, StoreMemberSettings


@pytest.mark.parametrize("name", ["postgres", "pg_basebackup", "pg_rewind"])
def test_wrapper_executes_no_file_in_the_data_directory(tmp_path, name):
    members = [
        StoreMemberSettings(name=f"db{index}", host=f"127.0.0.{index}") for index in (1, 2, 3)
    ]
    cell = CellSettings(store="postgres", schedulers=["127.0.0.1:1"], store_members=members)
    config = ClusterConfig(cells=[cell], secret="test secret")
    context = MemberContext(config, 0, "db1", tmp_path)
    context.prepare_directories()
    settings = json.loads(write_patroni_config(context, "promotion", "rewind").read_bytes())
    for path in context.run_directory.iterdir():
        if not path.is_symlink():
            path.chmod(0o600)  # Has the effect of the mount option `noexec`.
    command = build_unprivileged_command([settings["postgresql"]["bin_name"][name], "--help"])
    assert f"{name} [OPTION]" in subprocess.check_output(command, text=True)
