-- `plas restore` has created this table if it has restored a backup of an earlier release.
CREATE TABLE IF NOT EXISTS restores (restored_at_ms INTEGER NOT NULL, is_pending INTEGER NOT NULL);
