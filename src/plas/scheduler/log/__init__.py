"""The stored forms of a shard, and the writing, compaction and replay of its log."""
