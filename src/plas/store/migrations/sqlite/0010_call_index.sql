CREATE TABLE call_index (
    shard INTEGER NOT NULL, call_key BLOB NOT NULL, key TEXT NOT NULL,
    PRIMARY KEY (shard, call_key)) WITHOUT ROWID;
CREATE INDEX program_calls ON call_index (shard, key);
