-- `programs.updated_at` is now on its shard's retention clock, which starts at Unix time.

-- See `Store.hold`. `restored_at_ms` is now the recovery version, and a pending clear is accepted.
UPDATE layout SET restored_at_ms = greatest(restored_at_ms, cleared_at_ms);
ALTER TABLE layout
    ADD hold_version bigint NOT NULL DEFAULT 0, ADD is_held boolean NOT NULL DEFAULT false,
    DROP cleared_at_ms, DROP forced_at_ms;

-- Retention also removes the tombstones of status 4. No earlier release has written one.
CREATE INDEX expiring_tombstones ON programs (shard, updated_at) WHERE status = 4;
