"""Invalid input exits with code 2 and names the cause."""

import os
import socket

import pytest

from plas.cli.scheduler import resolve_advertised_address
from tests.operations.helpers import run_plas, write_settings

CELL_TABLE = '[[cells]]\nstore = "sqlite://127.0.0.1:1"\n'


def assert_error(result, cause):
    assert result.returncode == 2, result.stderr
    assert cause in result.stderr
    assert "Traceback" not in result.stderr


@pytest.mark.parametrize(
    ("settings", "cause"),
    [
        ('schedulers = ["localhost"]', "'localhost' is not HOST:PORT"),
        ('schedulers = ["http://localhost:1"]', "'http://localhost:1' is not HOST:PORT"),
        ('schedulers = ["127..0.1:1"]', "'127..0.1:1' is not HOST:PORT"),
        ('schedulers = ["localhost:1"]\ngateways = ["localhost:2"]', "gateways[0]"),
        ('schedulers = ["localhost:1"]\ngateways = ["http://[::1"]', "`gateways` of cell 0"),
        ('store_members = [{name = "a", host = "a:1/"}]', "`store_members` of cell 0"),
    ],
)
@pytest.mark.parametrize("command", ["engine", "init"])
def test_invalid_address_in_the_configuration(tmp_path, command, settings, cause):
    path = write_settings(tmp_path, CELL_TABLE + settings)
    assert_error(run_plas(command, "--config", path), cause)


@pytest.mark.parametrize(
    ("options", "cause"),
    [(["--advertise", "localhost"], "'localhost' is not HOST:PORT"), ([], "other than 0")],
)
def test_scheduler_does_not_announce_an_invalid_address(tmp_path, options, cause):
    path = write_settings(tmp_path, CELL_TABLE + 'schedulers = ["localhost:1"]')
    assert_error(run_plas("scheduler", "--config", path, "--listen=127.0.0.1:0", *options), cause)


def test_only_a_wildcard_is_advertised_as_the_host_name():
    for address in ("0.0.0.0:7100", "[::]:7100"):
        assert resolve_advertised_address(address) == f"{socket.gethostname()}:7100"
    for address in ("10.0.0.0:7100", "[fe80::1%eth0]:7100", "control_1.example.com.:7100"):
        assert resolve_advertised_address(address) == address


@pytest.mark.parametrize(
    ("arguments", "cause"),
    [
        (["check", "file", "--reread-out", "reread.jsonl"], "--reread-out requires --url"),
        (["chaos", "--history", "history.jsonl"], "--history requires --probe"),
        (["bench", "--api", "messages"], "--api messages requires --mock-servers"),
        (["bench", "--mock-servers", "--api", "both"], "--api both excludes --mock-servers"),
        (["bench", "--data-dir", "file/data"], "Not a directory: 'file/data'"),
        (["peers", "serve", "--log-dir", "file/logs"], "Not a directory: 'file/logs'"),
    ],
)
def test_invalid_options(tmp_path, arguments, cause):
    (tmp_path / "file").touch()
    assert_error(run_plas(*arguments, cwd=tmp_path), cause)


def test_api_key_with_a_carriage_return_is_not_printed(tmp_path):
    environment = os.environ | {"PLAS_API_KEY": "tenant-key\r"}
    result = run_plas("status", "--data-dir", tmp_path, env=environment)
    assert_error(result, "$PLAS_API_KEY contains a control character")
    assert "tenant-key" not in result.stderr
