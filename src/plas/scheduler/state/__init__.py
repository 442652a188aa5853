"""What a shard holds in memory and in its store: programs, calls, prompts, hosts and commits."""
