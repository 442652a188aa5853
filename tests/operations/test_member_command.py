"""`plas store --member` reports a missing dependency."""

import re
import secrets
import subprocess
import sys

from plas.deploy.data_directory import CONFIG_FILE
from plas.launcher.cluster import encode_config
from plas.runtime.config import (
    CellSettings,
    ClusterConfig,
    StoreMemberSettings,
)
from tests.engine.helpers import TIMEOUT_S


def test_store_member_without_its_extra_prints_no_traceback(tmp_path):
    members = [StoreMemberSettings(f"m{index}", f"127.0.0.{index}") for index in (1, 2, 3)]
    cell = CellSettings("postgresql://127.0.0.1:1/plas", ["127.0.0.1:2"], store_members=members)
    config_path = tmp_path / CONFIG_FILE
    config_path.write_bytes(encode_config(ClusterConfig([cell], secret=secrets.token_hex(32))))
    script = "import runpy, sys; sys.modules['psycopg'] = None; "
    script += "runpy.run_module('plas', run_name='__main__')"
    options = ["--config", config_path, "--member", "m1", "--data-dir", tmp_path / "store"]
    command = [sys.executable, "-c", script, "store", *options]
    result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)
    assert re.search("psycopg|postgres", result.stderr), result.stderr
    assert "Traceback" not in result.stderr
