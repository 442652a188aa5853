"""Runs other routers in front of the simulated engines, for comparisons."""
