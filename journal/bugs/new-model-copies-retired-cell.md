# A new model got the store and size of a retired one

**Found by.** A model, testing 0.3.0 as an operator.

**Symptom.** After a rollout and `plas resize --store postgres`, the next model silently got a
single SQLite store and one engine. The retired model's results also stayed on SQLite.

**Cause.** A new model's cells copied the first cell with shards, which belonged to the retired
model. A resize skipped retired models.

**Fix.** They copy the cells of a model that was being served. `--store` without `--model` also
moves the cells of retired models.

**Cost.** With `--store postgres`, each retired model's cell runs three members.

**Test.** tests/models/test_model_resizes.py.
