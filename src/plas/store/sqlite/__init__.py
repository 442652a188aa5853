"""The SQLite back end, and the process that serves it."""
