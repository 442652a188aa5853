-- The calls of inferred programs that have left memory. The call keys of one program have a common
-- prefix, so its rows are adjacent in both indexes.
CREATE TABLE call_index (
    shard integer NOT NULL,
    call_key bytea NOT NULL,
    key text COLLATE "C" NOT NULL,
    PRIMARY KEY (shard, call_key)
) WITH (
    autovacuum_vacuum_scale_factor = 0.02, autovacuum_freeze_min_age = 0, vacuum_truncate = false);
CREATE INDEX program_calls ON call_index (shard, key);
