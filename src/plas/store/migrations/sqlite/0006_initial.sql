-- The tables of the first release. The PostgreSQL migrations give the reasons for them.

CREATE TABLE layout (
    schema_version INTEGER NOT NULL, cell INTEGER NOT NULL,
    cell_count INTEGER NOT NULL, shard_count INTEGER NOT NULL);
CREATE TABLE schedulers (
    name TEXT PRIMARY KEY, incarnation INTEGER NOT NULL, address TEXT NOT NULL,
    is_draining INTEGER NOT NULL, heartbeat_count INTEGER NOT NULL,
    gateway_count INTEGER NOT NULL, host_count INTEGER NOT NULL);
CREATE TABLE shards (
    shard INTEGER PRIMARY KEY, epoch INTEGER NOT NULL DEFAULT 0,
    owner_incarnation INTEGER NOT NULL DEFAULT 0, commit_number INTEGER NOT NULL DEFAULT 0,
    log_start INTEGER NOT NULL DEFAULT 1, replay_start INTEGER NOT NULL DEFAULT 1,
    write_count INTEGER NOT NULL DEFAULT 0);
CREATE TABLE log (
    shard INTEGER NOT NULL, number INTEGER NOT NULL, chunk INTEGER NOT NULL,
    record BLOB NOT NULL, prompts BLOB NOT NULL, PRIMARY KEY (shard, number, chunk));
CREATE TABLE results (
    shard INTEGER NOT NULL, id INTEGER NOT NULL, body BLOB NOT NULL, PRIMARY KEY (shard, id));
CREATE TABLE programs (
    key TEXT PRIMARY KEY, shard INTEGER NOT NULL, status INTEGER NOT NULL,
    updated_at REAL NOT NULL, state BLOB NOT NULL);
CREATE INDEX dormant_programs ON programs (shard, updated_at) WHERE status = 1;
CREATE TABLE archived_prompts (
    key TEXT NOT NULL, call_index INTEGER NOT NULL, content BLOB NOT NULL,
    PRIMARY KEY (key, call_index));
