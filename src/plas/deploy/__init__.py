"""Runs a fleet's processes: `plas up`, its supervisor, and replicated PostgreSQL members."""
