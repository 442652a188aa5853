# A publication of all tables kept schedulers from starting

Found by a model, testing the operator's tools.

**Symptom.** After `CREATE PUBLICATION ... FOR ALL TABLES` on an external PostgreSQL, the cell served until a scheduler restarted.

**Cause.** `layout` has no primary key, and PostgreSQL rejects the UPDATE of a published table without a replica identity.

**Fix.** Each migration gives the table one, before its own UPDATE.

**Cost.** With logical replication, an UPDATE of that one row also logs its old value.

**Test.** `test_store_works_under_a_publication_of_all_tables` in tests/store/test_postgres.py.
