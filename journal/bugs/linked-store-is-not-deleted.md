# A retired store behind a symbolic link is not deleted

**Found by** a model, testing 0.4.0 before its release. 0.3.0 has it too.

**Symptom.** The resize that retired the cell ended in a traceback, as did each later one. The store kept its text.

**Cause.** `shutil.rmtree` rejects a symbolic link.

**Fix.** In a link's target or a mount point, the resize takes the directory's lock and deletes only the SQLite database, or a member's
`member` directory and Patroni log. It then removes the link, so no later resize touches that disk. It also no longer takes
an operator's directory such as `store-1-old` for a member's.

A model then showed that a leftover link could lead a later resize to another cluster's store. A link is therefore followed only
for a cell that has run until this resize. For another cell, the resize logs the path and removes only the link.

**Tried and reverted.** A marker file in the retired store's directory, which any starting store removed, let the repeat of an interrupted
shrink delete the store too. It also deleted another cluster's store that had been copied there and had not started yet. A leftover store is the smaller harm.

**Cost.** The lock file and etcd's log remain there.

**Test.** tests/operations/test_linked_store.py.
