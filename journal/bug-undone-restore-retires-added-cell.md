# Undoing a restore from before a growth retires the added cell

**Found by** a model, testing 0.4.0 before its release.

**Symptom.** Cell 0 was restored from before a growth and served. Then its original store was put back. After three stops,
each with a `--clear-rollback`, the fleet had one cell, and the programs of the intact cell 1 got 404.

**Cause.** The restore raises the version of its slot map above all others. The position files then offer that map to the
original stores, for which it looks like a later shrink.

**Fix.** Open, and not attempted for lack of time. A raised map could record the version that it was raised from.

**Cost.** The operator must delete the restored cell's position files when undoing the restore. Nothing is lost then.

**Test.** tests/fault_simulation/test_undone_restore.py. Its case with position files is an expected failure.
