"""Numbered migrations of the store's schema.

A migration is a file `NNNN_name.sql` in both `sqlite/` and `postgres/`, where NNNN is the schema
version that it produces. A new store runs all of them. Each one is a single transaction, which also
raises every epoch and excludes the schedulers of other versions. A released migration never
changes, and a change of postgres/*.sql needs a new migration, even an empty one.
"""
