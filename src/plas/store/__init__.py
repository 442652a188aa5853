"""Durable state of one cell."""
