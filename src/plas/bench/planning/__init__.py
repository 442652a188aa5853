"""Finds the smallest fleet that keeps a workload within a slowdown. See journal/planning.md."""
