"""Engines and the hosts that run them."""
