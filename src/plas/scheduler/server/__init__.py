"""The process that drives shards: connections, group commit, leases and ownership."""
