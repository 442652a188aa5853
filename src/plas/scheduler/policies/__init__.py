"""The scheduler side of each policy: admission and placement."""
