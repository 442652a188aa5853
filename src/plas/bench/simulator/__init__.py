"""Runs workloads through the scheduler and engine cores in virtual time."""
