# A model that was added during a resize blocked it, or lost its cell

**Found by.** A model, testing 0.3.0.

**Symptom.** After an interrupted resize, a start with a further model blocked `plas up`, the resize
and backups for good. A model that was added during a running resize made that resize fail, or stop
the model's cells.

**Cause.** Schedulers publish a model only outside a resize, the resize began with a reload, and
`plas up` handled none until the model was published. The coordinator rejected a configuration with
an unpublished model, and took a model published right after its end for another resize. Its last
step wrote sizes from before the model.

**Fix.** The coordinator finishes an open resize among the published models, waits for the new one,
and then resizes again. It compares only its own models' cells at the end. The last step starts from
the current sizes, and `plas up` accepts it before it is ready.

**Cost.** A resize whose file names a model that no scheduler knows fails after 10 s, not at once.

**Test.** tests/operations/test_resize_overlap.py.
