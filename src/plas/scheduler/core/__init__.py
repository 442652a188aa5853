"""A shard's handlers of requests and reports, without I/O."""
