"""A single PostgreSQL server, as a user would supply by its URL."""

import os
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

import psycopg

from plas.deploy.member.context import IS_ROOT, UNPRIVILEGED_ID, find_program
from plas.deploy.member.processes import build_unprivileged_command
from plas.runtime.ports import PortReservations
from tests.store.servers import HOST, WAIT_TIMEOUT_S

PASSWORD = "test-password"


def wait_for_condition(condition) -> None:
    deadline = time.monotonic() + WAIT_TIMEOUT_S
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.05)


@contextmanager
def run_server(directory: Path, port: int, *options: str) -> Iterator[subprocess.Popen]:
    command = [find_program("postgres"), "-D", directory, "-h", HOST, "-k", "", f"-p{port}"]
    address = f"host={HOST} port={port} user=postgres password={PASSWORD}".encode()
    with subprocess.Popen(build_unprivileged_command([*command, *options])) as process:
        try:
            wait_for_condition(lambda: psycopg.pq.PGconn.ping(address) == psycopg.pq.Ping.OK)
            yield process
        finally:
            process.send_signal(signal.SIGQUIT)


class PostgresServer(ExitStack):
    def __init__(self, directory: Path) -> None:
        super().__init__()
        self.port = self.enter_context(PortReservations()).allocate_port(HOST)
        self.url = f"postgresql://postgres:{PASSWORD}@{HOST}:{self.port}/postgres"
        self._directory = directory / "data"
        self._directory.mkdir()
        self.callback(shutil.rmtree, self._directory)
        if IS_ROOT:
            os.chown(self._directory, UNPRIVILEGED_ID, UNPRIVILEGED_ID)
        password_path = directory / "password"
        password_path.write_text(PASSWORD)
        initdb = [find_program("initdb"), "-D", self._directory, "-U", "postgres", "--no-sync"]
        initdb += ["--auth=scram-sha-256", "--pwfile", password_path, "-E", "UTF8", "--locale=C"]
        subprocess.run(build_unprivileged_command(initdb), check=True, capture_output=True)
        self.process = self.enter_context(run_server(self._directory, self.port))

    @contextmanager
    def run_standby(self, name: str = "walreceiver") -> Iterator[tuple[str, subprocess.Popen]]:
        """Yield the URL and the process of a streaming standby with that `application_name`."""
        query = f"SELECT 1 FROM pg_stat_replication WHERE application_name = '{name}'"
        directory = self._directory.with_name(name)
        directory.mkdir(0o700)
        if IS_ROOT:
            os.chown(directory, UNPRIVILEGED_ID, UNPRIVILEGED_ID)
        copy = [find_program("pg_basebackup"), "-d", self.url, "-D", directory, "-NR", "-cfast"]
        with ExitStack() as stack:
            stack.callback(wait_for_condition, lambda: not self.execute(query))
            stack.callback(shutil.rmtree, directory)
            subprocess.run(build_unprivileged_command(copy), check=True)
            port = stack.enter_context(PortReservations()).allocate_port(HOST)
            process = stack.enter_context(run_server(directory, port, f"--cluster_name={name}"))
            wait_for_condition(lambda: self.execute(f"{query} AND state = 'streaming'"))
            yield self.url.replace(f":{self.port}/", f":{port}/"), process

    def execute(self, *statements: str) -> list[tuple]:
        """Return the rows of the last statement."""
        with psycopg.connect(self.url, autocommit=True) as connection:
            for statement in statements:
                cursor = connection.execute(statement)
            return cursor.fetchall() if cursor.description else []

    def change_setting(self, name: str, value: str) -> None:
        self.execute(f"ALTER SYSTEM SET {name} = '{value}'", "SELECT pg_reload_conf()")
        while self.execute(f"SHOW {name}") != [(value,)]:
            time.sleep(0.01)

    def reset(self) -> None:
        for name in ("fsync", "full_page_writes", "synchronous_commit"):
            self.change_setting(name, "on")
        self.change_setting("synchronous_standby_names", "")
        self.execute("DROP SCHEMA IF EXISTS plas_cell_0, plas_cell_1 CASCADE")
