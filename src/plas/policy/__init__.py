"""The scheduler side of `plas`, the default policy. docs/scheduling.md describes it."""
