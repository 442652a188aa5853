# A reload during a resize made it delete a store that had slots

**Found by.** A model, testing 0.3.0.

**Symptom.** If `plas up` was paused inside a reload, `plas resize --cells 1` moved nothing, deleted
the second cell's store and exited with 0. Ctrl-C or a timeout in the resize's last step could also
drop the cell of a model that a reload had just added.

**Cause.** Both commands read and rewrote identity.json without a lock, and the resize undid a
failed step by writing back its stale copy. It chose the stores to delete from its plan, not from
the slot map.

**Fix.** Only `plas up` writes the identity. A resize sends it the sizes that it has read and those
that it wants, and plans again if they have changed. A lock would have left a rejected size in the
file if the resize died before undoing it. Processes are stopped and stores deleted only if the
final slot map matches the sizes.

**Cost.** `plas resize` no longer applies an edited settings file as a side effect.

**Test.** tests/operations/test_resize_overlap.py.
