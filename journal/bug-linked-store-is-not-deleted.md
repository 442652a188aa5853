# A retired store behind a symbolic link is not deleted

**Found by** a model, testing 0.4.0 before its release. 0.3.0 has it too.

**Symptom.** The resize that retired the cell ended in a traceback, as did each later one. The store kept its text.

**Cause.** `shutil.rmtree` rejects a symbolic link.

**Fix.** Open. Following the link is not enough, because its target can also hold files that are not the store's.

**Cost.** The operator must delete the store and the link.

**Test.** The expected failure in tests/operations/test_linked_store.py.
