"""What a shard has once per model: engines, a policy, queues, limits and statistics."""
