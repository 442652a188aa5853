"""Migrates a fleet of release 0.3.0 or 0.4.0 that has several models, each with its own cells.

A program had one *part* in each model that it called. The parts are merged in the shard of the
first model's part. See journal/one-owner.md.
"""
