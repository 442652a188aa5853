-- `--clear-rollback` has created this table if it has cleared the schema of an earlier release.
CREATE TABLE IF NOT EXISTS early_clears (cleared_at_ms bigint NOT NULL);
UPDATE layout
    SET cleared_at_ms = greatest(cleared_at_ms, (SELECT max(cleared_at_ms) FROM early_clears));
DROP TABLE early_clears;
