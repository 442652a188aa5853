"""The `plas` command."""
