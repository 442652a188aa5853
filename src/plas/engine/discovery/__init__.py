"""Finds a host's real servers by DNS or by a label selector, as they come and go."""
