"""The writing, compaction and replay of a shard's log."""
