"""The engine host, which connects engines to the owners of their shards."""
