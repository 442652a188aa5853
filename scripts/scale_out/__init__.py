"""Runs a fleet on many machines, loads it and checks it. docs/scaling.md has the procedure."""
