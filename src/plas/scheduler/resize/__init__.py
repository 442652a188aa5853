"""The moves of programs between shards during a resize."""
