"""The sans-I/O state machine of one shard."""
