"""The engine side of each scheduling policy: queue order, eviction order and step budget."""
