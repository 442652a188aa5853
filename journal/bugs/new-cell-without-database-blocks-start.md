# A new cell without its database blocked every later start

**Found by** a model, reading 0.4.0 before its release.

**Symptom.** With `{cell}` in `--store`, a reload added a model whose database did not exist. The next `plas up` failed with
"scheduler-1 exited with code 2", even with the former settings.

**Cause.** The cell was written to `identity.json` before anything had connected to its URL.

**Fix.** A start, reload or resize first connects to each new cell's database, and changes nothing if PostgreSQL rejects it or
the role cannot create the schema.

**Cost.** The database must exist before that command. A server that does not answer within 1 s is not checked, nor are its
durability settings. A start takes about 2 s longer at a round trip of 100 ms.

**Test.** tests/operations/test_missing_database.py.
