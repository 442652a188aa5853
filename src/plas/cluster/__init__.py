"""Configuration, routing, leases and process supervision."""
