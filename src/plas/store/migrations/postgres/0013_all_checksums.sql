-- `--clear-rollback` has created this table if it has cleared the schema of an earlier release.
CREATE TABLE IF NOT EXISTS early_clears (cleared_at_ms bigint NOT NULL);
UPDATE layout
    SET cleared_at_ms = greatest(cleared_at_ms, (SELECT max(cleared_at_ms) FROM early_clears));
DROP TABLE early_clears;

-- Each program's archived prompts and call index entries, as `get_child_key` encodes them.
INSERT INTO stored_keys
    SELECT shard, 'a', convert_to(key, 'UTF8') || '\x00'::bytea || int4send(call_index)
    FROM archived_prompts
    UNION ALL SELECT shard, 'e', convert_to(key, 'UTF8') || '\x00'::bytea || call_key FROM call_index
    ON CONFLICT DO NOTHING;

-- See `compute_checksums`. They are null in the rows that earlier releases have written.
ALTER TABLE log ADD record_checksums bytea, ADD prompt_checksums bytea;
ALTER TABLE results ADD checksums bytea;
ALTER TABLE programs ADD checksums bytea;
ALTER TABLE archived_prompts ADD content_checksums bytea;

-- The members of the replicated store that have recently lacked data of a table.
CREATE TABLE loss_reports (
    table_name text NOT NULL,
    host_index integer NOT NULL,
    reported_at timestamptz NOT NULL DEFAULT now(),
    PRIMARY KEY (table_name, host_index)
);
