"""A single PostgreSQL server, as a user would supply by its URL."""

import os
import shutil
import signal
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path

import psycopg

from plas.deploy.member.context import IS_ROOT, UNPRIVILEGED_ID, find_program
from plas.deploy.member.processes import build_unprivileged_command
from plas.runtime.ports import PortReservations
from tests.store.servers import HOST, WAIT_TIMEOUT_S

PASSWORD = "test-password"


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
        postgres = [find_program("postgres"), "-D", self._directory, "-h", HOST, "-k", ""]
        self.process = subprocess.Popen(build_unprivileged_command([*postgres, f"-p{self.port}"]))
        self.callback(self.process.wait)
        self.callback(self.process.send_signal, signal.SIGQUIT)
        deadline = time.monotonic() + WAIT_TIMEOUT_S
        while subprocess.run([find_program("pg_isready"), "-q", "-d", self.url]).returncode:
            assert time.monotonic() < deadline
            time.sleep(0.05)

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
