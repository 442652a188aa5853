-- Null until the first write of a scheduler that has a tag.
ALTER TABLE layout ADD fleet_tag text;

-- A random number of the last `raise_epoch`. A deposed primary can have the same epoch and owner.
ALTER TABLE shards ADD acquisition_id bigint NOT NULL DEFAULT 0;

-- The last restore that a scheduler or an operator has accepted. See `get_restored_at_ms`.
ALTER TABLE layout ADD restored_at_ms bigint NOT NULL DEFAULT 0;

-- A zeroed page passes PostgreSQL's checksum, and reads as empty. This table has a second copy of
-- each key of `programs` (kind p), `call_index` (c) and `results` (r), which reveals a lost row.
CREATE TABLE stored_keys (shard integer NOT NULL, kind "char" NOT NULL, key bytea NOT NULL) WITH (
    autovacuum_vacuum_scale_factor = 0.02, autovacuum_freeze_min_age = 0, vacuum_truncate = false);
INSERT INTO stored_keys
    SELECT shard, 'p'::"char", convert_to(key, 'UTF8') FROM programs
    UNION ALL SELECT shard, 'c', call_key FROM call_index
    UNION ALL SELECT shard, 'r', int8send(id) FROM results;
ALTER TABLE stored_keys ADD PRIMARY KEY (shard, kind, key);

-- The last `--clear-rollback`, which counts as a restore, and the last one that ended a wait.
ALTER TABLE layout
    ADD cleared_at_ms bigint NOT NULL DEFAULT 0, ADD forced_at_ms bigint NOT NULL DEFAULT 0;
