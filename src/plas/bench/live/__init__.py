"""Load generators for a live endpoint: the replay of a workload, and the throughput benchmark."""
