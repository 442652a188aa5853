"""Runs a fleet on many machines, loads it and checks it. See journal/scale-out.md."""
