-- The tables of the first release.

CREATE TABLE layout (
    schema_version integer NOT NULL,
    cell integer NOT NULL,
    cell_count integer NOT NULL,
    shard_count integer NOT NULL
);

CREATE TABLE schedulers (
    name text COLLATE "C" PRIMARY KEY,
    incarnation bigint NOT NULL,
    address text NOT NULL,
    is_draining boolean NOT NULL,
    heartbeat_count bigint NOT NULL,
    gateway_count integer NOT NULL,
    host_count integer NOT NULL
) WITH (fillfactor = 20);

CREATE TABLE shards (
    shard integer PRIMARY KEY,
    epoch bigint NOT NULL DEFAULT 0,
    owner_incarnation bigint NOT NULL DEFAULT 0,
    commit_number bigint NOT NULL DEFAULT 0,
    log_start bigint NOT NULL DEFAULT 1,
    replay_start bigint NOT NULL DEFAULT 1,
    write_count bigint NOT NULL DEFAULT 0
) WITH (fillfactor = 20);

-- One row per commit. A DELETE would dirty each old page again, and log it whole. A group's
-- segments form a ring instead: commits go to the one that `log_heads` names, and `trim_log`
-- truncates those that no shard needs. They have no dead rows to vacuum.
CREATE TABLE log (
    number bigint NOT NULL,
    shard integer NOT NULL,
    segment integer NOT NULL,
    archive_changes jsonb NOT NULL,
    record bytea NOT NULL,
    prompts bytea NOT NULL,
    PRIMARY KEY (shard, number, segment)
) PARTITION BY LIST (segment);
-- Without compression, a prompt is read without the rest of its commit.
ALTER TABLE log ALTER record SET STORAGE EXTERNAL, ALTER prompts SET STORAGE EXTERNAL;

CREATE TABLE log_heads (
    shard_group integer PRIMARY KEY,
    segment integer NOT NULL,
    started_at timestamptz NOT NULL
);

-- IDs rise, so the index grows at one end per shard, and the pages in use do not depend on the
-- amount of history.
CREATE TABLE results (
    id bigint NOT NULL,
    shard integer NOT NULL,
    shard_group integer NOT NULL,
    body bytea NOT NULL,
    PRIMARY KEY (shard, id, shard_group)
) PARTITION BY LIST (shard_group);
ALTER TABLE results ALTER body SET STORAGE EXTERNAL;

CREATE TABLE programs (
    updated_at double precision NOT NULL,
    shard integer NOT NULL,
    status smallint NOT NULL,
    key text COLLATE "C" PRIMARY KEY,
    state bytea NOT NULL
) WITH (toast_tuple_target = 8160, autovacuum_vacuum_scale_factor = 0.02, vacuum_truncate = false);
ALTER TABLE programs ALTER state SET STORAGE EXTERNAL;
CREATE INDEX dormant_programs ON programs (shard, updated_at) WHERE status = 1;

-- The prompts of unfinished programs that are dormant, or older than their shard's log.
CREATE TABLE archived_prompts (
    call_index integer NOT NULL,
    key text COLLATE "C" NOT NULL,
    content bytea NOT NULL,
    PRIMARY KEY (key, call_index)
) WITH (toast_tuple_target = 8160, vacuum_truncate = false);
ALTER TABLE archived_prompts ALTER content SET STORAGE EXTERNAL;

-- Changes of the archive touch old pages, so a commit only logs them. This is the last commit whose
-- `archive_changes` have been applied, and its `log_start`.
CREATE TABLE archive_positions (
    shard integer PRIMARY KEY,
    commit_number bigint NOT NULL DEFAULT 0,
    log_start bigint NOT NULL DEFAULT 1
) WITH (fillfactor = 20);

CREATE TYPE read_row AS (shard integer, read_index integer, key text, status smallint, value bytea);
