"""Print where one member's bytes per call go: store_bytes.py DIR BENCH_ARGUMENTS..."""

import json
import subprocess
import sys
from pathlib import Path

from tests.store.postgres_server import PostgresServer

SIZES_QUERY = """
SELECT regexp_replace(relname, '_[0-9]+$', ''), sum(pg_total_relation_size(relid))
FROM pg_stat_user_tables GROUP BY 1
UNION ALL SELECT 'WAL', pg_current_wal_lsn() - '0/1800000'
UNION ALL SELECT 'record bytes', sum(length(record)) FROM log
UNION ALL SELECT 'prompt bytes', sum(length(prompts)) FROM log
UNION ALL SELECT 'result bytes', sum(length(body)) FROM results
"""

directory = Path(sys.argv[1])
directory.mkdir()
with PostgresServer(directory) as server:
    command = ["plas", "bench", "--store", server.url, "--report", directory / "report.json"]
    subprocess.run([*command, *sys.argv[2:]], check=True)
    [(call_count,)] = server.execute("SELECT count(*) FROM plas_cell_0.results")
    sizes = server.execute("SET search_path = plas_cell_0", SIZES_QUERY)
    print(json.dumps({name: round(size / call_count) for name, size in sizes}))
