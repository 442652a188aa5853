ALTER TABLE layout ADD stop_reason TEXT;
ALTER TABLE layout ADD map_version INTEGER NOT NULL DEFAULT 0;
ALTER TABLE layout ADD slot_map BLOB NOT NULL DEFAULT x'';
ALTER TABLE schedulers ADD round_trip_us INTEGER NOT NULL DEFAULT 0;

ALTER TABLE programs RENAME TO old_programs;
CREATE TABLE programs (
    key TEXT NOT NULL, shard INTEGER NOT NULL, status INTEGER NOT NULL,
    updated_at REAL NOT NULL, state BLOB NOT NULL, PRIMARY KEY (shard, key));
INSERT INTO programs SELECT * FROM old_programs;
DROP TABLE old_programs;
CREATE INDEX dormant_programs ON programs (shard, updated_at) WHERE status = 1;
