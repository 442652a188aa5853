ALTER TABLE archived_prompts RENAME TO old_archived_prompts;
CREATE TABLE archived_prompts (
    shard INTEGER NOT NULL, key TEXT NOT NULL, call_index INTEGER NOT NULL, content BLOB NOT NULL,
    PRIMARY KEY (shard, key, call_index));
INSERT INTO archived_prompts
    SELECT compute_initial_shard(key, shard_count), key, call_index, content
    FROM old_archived_prompts, layout;
DROP TABLE old_archived_prompts;
