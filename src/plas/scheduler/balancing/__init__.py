"""Assigns the engines of the whole fleet to its shards."""
