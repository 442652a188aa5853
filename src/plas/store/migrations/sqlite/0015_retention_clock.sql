-- `programs.updated_at` is now on its shard's retention clock, which starts at Unix time.

-- See `Store.hold`.
ALTER TABLE layout ADD hold_version INTEGER NOT NULL DEFAULT 0;
ALTER TABLE layout ADD is_held INTEGER NOT NULL DEFAULT FALSE;

CREATE INDEX expiring_tombstones ON programs (shard, updated_at) WHERE status = 4;
