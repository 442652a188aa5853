"""A reload renews the certificate of every node."""

import signal
import socket
import ssl
from contextlib import suppress

import psycopg
import pytest

from plas.protocol.rpc import split_address
from plas.runtime.config import load_config
from plas.store.connect import get_sqlite_address
from plas.store.postgres.replication import derive_credential, get_tls_parameters
from tests.engine.helpers import TIMEOUT_S, wait_until
from tests.operations.helpers import AUTH_TABLE, run_plas, signal_process, write_settings
from tests.operations.test_production_tls import write_certificates


def can_verify_postgres(config, member):
    login = {"password": derive_credential(config, 0, "postgres"), **get_tls_parameters(config)}
    with suppress(psycopg.OperationalError):
        psycopg.connect(
            host=member.host, port=member.postgres_port, user="postgres", **login
        ).close()
        return True
    return False


@pytest.mark.parametrize("store", ["sqlite", "postgres"])
def test_reload_renews_the_certificate_and_the_authority(start_cluster, tmp_path, store):
    path = write_settings(tmp_path, AUTH_TABLE + write_certificates(tmp_path))
    cluster = start_cluster("--engines", 1, "--store", store, "--config", path)
    write_certificates(tmp_path)
    run_plas("reload", "--data-dir", cluster.data_dir).check_returncode()
    config = load_config(cluster.config_path)
    [cell] = config.cells
    addresses = [(member.host, member.status_port) for member in cell.store_members]
    addresses = addresses or [split_address(get_sqlite_address(config, 0))]
    context = ssl.create_default_context(cafile=config.tls.ca_file)
    for address in (*addresses, *map(split_address, cell.schedulers)):
        with socket.create_connection(address, TIMEOUT_S) as connection:
            context.wrap_socket(connection, server_hostname=address[0]).close()
    wait_until(lambda: all(can_verify_postgres(config, member) for member in cell.store_members))
    for index in range(len(cell.schedulers)):
        signal_process(cluster, "scheduler", signal.SIGKILL, index)
    wait_until(lambda: run_plas("status", "--data-dir", cluster.data_dir).returncode == 0)
