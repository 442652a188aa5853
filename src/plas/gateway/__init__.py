"""HTTP APIs in front of the schedulers."""
