"""A guessable `secret` beyond loopback stops a new fleet, and only warns in an existing one."""

import asyncio

import pytest

from plas.admin.initialize import initialize_fleet
from plas.runtime.config import AuthSettings, CellSettings, ClusterConfig, ConfigError
from plas.runtime.ports import PortReservations
from plas.runtime.security import build_credentials, check_listen_address
from plas.store.interface import Layout
from plas.store.sqlite.server import serve_sqlite

GUESSABLE_SECRETS = ["x", "64 random hexadecimal digits"]


def initialize_with_hosts(directory, secret, *hosts, store_host="127.0.0.1", gateways=()):
    """Run `plas init` on one store once for each host of its scheduler, which is not contacted."""

    async def initialize(address):
        url = f"sqlite://{address.replace('127.0.0.1', store_host)}"
        cells = [CellSettings(url, [f"{host}:7100"], list(gateways)) for host in hosts]
        configs = [ClusterConfig([cell], secret=secret) for cell in cells]
        credentials = build_credentials(configs[0], 0)
        async with serve_sqlite(directory, address, credentials, Layout(0, 1, 1)):
            return [await initialize_fleet(config) for config in configs]

    with PortReservations() as ports:
        return asyncio.run(initialize(f"127.0.0.1:{ports.allocate_port('127.0.0.1')}"))


@pytest.mark.parametrize("secret", GUESSABLE_SECRETS)
def test_new_fleet_beyond_loopback_is_refused(tmp_path, secret):
    with pytest.RaisesGroup(pytest.RaisesExc(ConfigError, match="`secret` is guessable")):
        initialize_with_hosts(tmp_path, secret, "scheduler.invalid")


@pytest.mark.parametrize(
    "options", [{"store_host": "0.0.0.0"}, {"gateways": ["https://gateway.invalid"]}]
)
def test_store_or_gateway_beyond_loopback_is_refused(tmp_path, options):
    with pytest.RaisesGroup(pytest.RaisesExc(ConfigError, match="`secret` is guessable")):
        initialize_with_hosts(tmp_path, "x", "127.0.0.1", **options)


def test_loopback_fleet_behind_a_proxy_needs_no_secret(tmp_path):
    gateways = ["https://proxy.invalid"]
    assert initialize_with_hosts(tmp_path, "", "127.0.0.1", gateways=gateways) == [[0]]


def test_random_secret_is_accepted(tmp_path):
    assert initialize_with_hosts(tmp_path, "9f3c1e7a5b0d48c2a6e4", "scheduler.invalid") == [[0]]


@pytest.mark.parametrize("secret", GUESSABLE_SECRETS)
def test_existing_fleet_only_gets_a_warning(tmp_path, secret, caplog):
    assert initialize_with_hosts(tmp_path, secret, "127.0.0.1", "scheduler.invalid") == [[0], []]
    config = ClusterConfig([CellSettings()], secret=secret, auth=AuthSettings({"key": "tenant"}))
    check_listen_address(config, "127.0.0.1:7100")
    assert "guessable" not in caplog.text
    check_listen_address(config, "0.0.0.0:7100")
    assert "guessable" in caplog.text
