"""Backups of stores and of local clusters, and their restores."""
