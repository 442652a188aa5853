"""The shard state machine and the server that drives it."""
