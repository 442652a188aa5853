"""Imports recorded conversations as a workload."""
