# The documented resize stopped a fleet of two models

**Found by.** A model, testing 0.3.0.

**Symptom.** With `initial_cell_count` set to the number of all cells, as the guide said, the resize
failed, and a restarted scheduler exited with a mismatch of its store's layout.

**Cause.** The key counts only the first model's cells, because each further model adds its own
slots. The guide predated models.

**Fix.** The guide states the right value, and a file whose initial cells belong to several models
is rejected with an error that names the key. Correcting the value silently was rejected: a retired
cell can carry an outdated model name, so a valid file would have changed its layout.

**Cost.** None.

**Test.** `test_initial_cell_count_covers_only_the_first_model` in
tests/models/test_model_resizes.py.
