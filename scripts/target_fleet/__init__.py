"""Runs stock clients and stock servers around a replicated fleet. See docs/scaling.md."""
