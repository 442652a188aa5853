"""Workloads, load generators, the simulator, reports and the history checker."""
