import subprocess
import sys

import pytest

from plas.cli.main import SERVER_COMMANDS

LIST_BENCH_MODULES = """
import sys
from plas.cli.main import build_parser
from plas.deploy.policies import check_policy_settings
from plas.protocol.settings import PolicySettings

build_parser([sys.argv[1]])
check_policy_settings(PolicySettings(name=sys.argv[2]))
print(*(name for name in sys.modules if name.startswith("plas.bench")))
"""


def list_bench_modules(command, policy):
    arguments = [sys.executable, "-c", LIST_BENCH_MODULES, command, policy]
    return subprocess.run(arguments, capture_output=True, text=True, check=True).stdout.split()


@pytest.mark.parametrize("command", SERVER_COMMANDS)
def test_server_imports_no_benchmark_code(command):
    assert list_bench_modules(command, "plas") == []


def test_scheduler_imports_only_the_configured_baseline():
    modules = list_bench_modules("scheduler", "autellix")
    assert "plas.bench.baselines.autellix" in modules
    assert "plas.bench.baselines.thunderagent" not in modules
