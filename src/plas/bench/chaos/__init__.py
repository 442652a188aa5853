"""Injects faults into a local cluster under load."""
