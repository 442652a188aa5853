"""Numbered migrations of the store's schema.

A migration is a file `NNNN_name.sql` in both `sqlite/` and `postgres/`, where NNNN is the schema
version that it produces. A new store runs all of them. Each one is a single transaction, which also
raises every epoch and excludes the schedulers of earlier releases. A released migration never
changes. Each protocol version has one, even if it is empty, which runs under load at the
finalization of a rolling upgrade, and so must not rewrite a large table.
"""
