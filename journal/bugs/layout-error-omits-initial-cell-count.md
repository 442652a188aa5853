# No error named `initial_cell_count`

Found by a model, testing 0.5.0.

**Symptom.** After a cell was added without that key, the nodes and `plas resize` reported only two layouts.

**Cause.** The messages did not say which keys decide the layout.

**Fix.** The errors of the handshake and of the store name them.

**Cost.** None.

**Tests.** tests/runtime/test_layout_mismatch.py.
