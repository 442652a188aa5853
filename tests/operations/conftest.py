import os
import shutil
import subprocess
from contextlib import ExitStack

import pytest

from plas.runtime.ports import PortReservations
from tests.operations.agents import run_command
from tests.operations.browser import open_page


@pytest.fixture
def page():
    with open_page() as page:
        yield page


@pytest.fixture
def allocate_port():
    with PortReservations() as ports:
        yield lambda: ports.allocate_port("127.0.0.1")


@pytest.fixture
def run_agent(tmp_path):
    """Agents get a new home, and a proxy that rejects whatever is not for loopback."""
    home = tmp_path / "home"
    home.mkdir()
    with PortReservations() as ports:
        proxy_url = f"http://127.0.0.1:{ports.allocate_port('127.0.0.1')}"
        environment = {"PATH": os.environ["PATH"], "HOME": str(home), "NO_PROXY": "127.0.0.1"}
        environment |= dict.fromkeys(("HTTP_PROXY", "HTTPS_PROXY", "ALL_PROXY"), proxy_url)

        def run(program, *arguments, exit_code=0, **variables):
            assert shutil.which(program), f"{program} is not on PATH; run `make tools`"
            return run_command(
                program, *arguments, exit_code=exit_code, cwd=home, env=environment | variables
            )

        yield run


@pytest.fixture
def start_process():
    """Return a function that starts a program. It gets SIGTERM after the test."""
    with ExitStack() as stack:

        def start(program, *arguments):
            path = shutil.which(program, path=os.environ["PATH"] + ":/usr/sbin")
            assert path, f"{program} is not on PATH; run `make tools`"
            process = stack.enter_context(subprocess.Popen([path, *map(str, arguments)]))
            stack.callback(process.terminate)
            return process

        yield start
