"""Seeded fault simulation of the real shard, engine, lease and store code."""
