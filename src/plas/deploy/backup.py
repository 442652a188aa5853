"""Copies a running store into a new directory, which `plas store` accepts as its data directory."""

import os
import sqlite3
import subprocess
from contextlib import closing
from pathlib import Path
from urllib.parse import urlencode

from plas.deploy.member.context import POSTGRES_SUBDIRECTORY, MemberContext
from plas.runtime.config import ConfigError
from plas.runtime.ports import join_address
from plas.store.postgres.replication import REPLICATION_ROLE, get_tls_parameters
from plas.store.sqlite.server import DATABASE_FILE_NAME


def back_up_sqlite(data_directory: Path, backup_directory: Path) -> None:
    source_uri = f"{(data_directory / DATABASE_FILE_NAME).resolve().as_uri()}?mode=ro"
    try:
        with closing(sqlite3.connect(source_uri, uri=True)) as source:
            backup_directory.mkdir()
            with closing(sqlite3.connect(backup_directory / DATABASE_FILE_NAME)) as target:
                source.backup(target)
    except sqlite3.Error as error:
        raise ConfigError(f"cannot back up {data_directory}: {error}") from error


def back_up_member(context: MemberContext, backup_directory: Path) -> None:
    address = join_address(context.member.host, context.member.postgres_port)
    query = urlencode(get_tls_parameters(context.config))
    backup_directory.mkdir()
    command = [
        f"{context.postgres_bin_directory}/pg_basebackup",
        f"--dbname=postgresql://{REPLICATION_ROLE}@{address}/?{query}",
        f"--pgdata={backup_directory / POSTGRES_SUBDIRECTORY}",
        "--checkpoint=fast",
        "--no-password",
    ]
    environment = {**os.environ, "PGPASSWORD": context.get_password(REPLICATION_ROLE)}
    result = subprocess.run(command, env=environment, capture_output=True, text=True)
    if result.returncode != 0:
        raise ConfigError(f"cannot back up member {context.member.name}: {result.stderr.strip()}")
