"""Print a store's rows and size every 30 s, while stock clients call and their programs expire.

python -m journal.experiments.store_size DIR sqlite|postgres [BENCH_ARGUMENTS...]
"""

import sqlite3
import subprocess
import sys
from contextlib import ExitStack, closing, suppress
from pathlib import Path

from tests.store.postgres_server import PostgresServer

COUNTS = ", ".join(
    f"(SELECT count(*) FROM {table})" for table in ("programs", "call_index", "results")
)
SQLITE_QUERY = f"SELECT {COUNTS}, page_count * page_size FROM pragma_page_count, pragma_page_size"
POSTGRES_QUERY = f"""
SELECT {COUNTS}, sum(pg_total_relation_size(relid))::bigint,
    sum(pg_total_relation_size(relid)) FILTER (WHERE relname !~ '^log_')::bigint
FROM pg_stat_user_tables"""

directory, store = Path(sys.argv[1]), sys.argv[2]
directory.mkdir()
with ExitStack() as stack:
    if store == "postgres":
        server = stack.enter_context(PostgresServer(directory))
        server.change_setting("autovacuum_naptime", "1s")
        store = server.url
    command = ["plas", "bench", "--store", store, "--data-dir", directory / "cluster"]
    command += ["--api", "chat", "--no-finish", "--retention-s", "10", "--rate", "200"]
    for role in ("schedulers", "gateways", "engine-hosts", "workers"):
        command += [f"--{role}", "1"]
    bench = stack.enter_context(subprocess.Popen([*command, "--duration-s", "600", *sys.argv[3:]]))
    print("programs, index rows, results, bytes, and in PostgreSQL the bytes without the log")
    while bench.poll() is None:
        with suppress(subprocess.TimeoutExpired):
            bench.wait(30)
        if store == "sqlite":
            with closing(sqlite3.connect(directory / "cluster/store-0/store.sqlite")) as database:
                print(*database.execute(SQLITE_QUERY), flush=True)
        else:
            print(*server.execute("SET search_path = plas_cell_0", POSTGRES_QUERY), flush=True)
