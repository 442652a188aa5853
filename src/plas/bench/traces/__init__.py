"""Imports recorded Claude Code conversations as a workload."""
