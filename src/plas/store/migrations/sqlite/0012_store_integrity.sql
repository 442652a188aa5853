-- `plas restore` has created this table if it has restored a backup of an earlier release.
CREATE TABLE IF NOT EXISTS restores (
    restored_at_ms INTEGER NOT NULL, is_pending INTEGER NOT NULL, is_forced INTEGER NOT NULL);

-- SQLite has no page checksums. These are null in the rows that earlier releases have written.
ALTER TABLE layout ADD map_checksum INTEGER;
ALTER TABLE log ADD checksum INTEGER;
ALTER TABLE results ADD checksum INTEGER;
ALTER TABLE programs ADD checksum INTEGER;
ALTER TABLE archived_prompts ADD checksum INTEGER;
ALTER TABLE call_index ADD checksum INTEGER;
