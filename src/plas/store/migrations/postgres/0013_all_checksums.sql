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
