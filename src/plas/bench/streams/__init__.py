"""Streamed calls with whole histories, on mock servers that send one chunk per token."""
