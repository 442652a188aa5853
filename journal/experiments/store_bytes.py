"""Print where one member's bytes per call go: store_bytes.py DIR BENCH_ARGUMENTS..."""

import json
import os
import subprocess
import sys
from pathlib import Path

from plas.bench.live.resources import measure_roles
from tests.store.postgres_server import PostgresServer

SIZES_QUERY = """
SELECT regexp_replace(relname, '_[0-9]+$', ''), sum(pg_total_relation_size(relid))
FROM pg_stat_user_tables GROUP BY 1
UNION ALL SELECT 'WAL', pg_current_wal_lsn() - '0/1800000'
UNION ALL SELECT 'full pages in WAL', wal_fpi * 8192 FROM pg_stat_wal
UNION ALL SELECT object || ' writes', sum(write_bytes) FROM pg_stat_io GROUP BY object
UNION ALL SELECT 'archived per 1000', n_tup_ins * 1000 FROM pg_stat_user_tables
    WHERE relname = 'archived_prompts'
UNION ALL SELECT 'record bytes', sum(length(record)) FROM log
UNION ALL SELECT 'prompt bytes', sum(length(prompts)) FROM log
UNION ALL SELECT 'result bytes', sum(length(body)) FROM results
"""

directory = Path(sys.argv[1])
directory.mkdir()
with PostgresServer(directory) as server:
    # One shard is an eighth of the full load, so it gets an eighth of the members' max_wal_size.
    server.change_setting("max_wal_size", "512MB")
    server.change_setting("autovacuum_naptime", "10s")
    server.change_setting("wal_init_zero", "off")
    for setting in os.environ.get("SETTINGS", "").split():
        server.change_setting(*setting.split("="))
    command = ["plas", "bench", "--store", server.url, "--report", directory / "report.json"]
    subprocess.run([*command, *sys.argv[2:]], check=True)
    [(call_count,)] = server.execute("SELECT count(*) FROM plas_cell_0.results")
    sizes = server.execute("SET search_path = plas_cell_0", SIZES_QUERY)
    server.execute("CHECKPOINT")
    sizes.append(("written", measure_roles([("", server.process.pid)])[""].written_bytes))
    print(json.dumps({name: round(size / call_count) for name, size in sizes}))
