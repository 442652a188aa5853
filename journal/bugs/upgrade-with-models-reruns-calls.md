# An upgrade from 0.1.0 with `[models]` ran calls again

**Found by** a model, testing 0.3.0.

**How it showed.** A fleet of 0.1.0 completed calls under three model names. Its first start on the new
release listed two models with aliases. A repeated call whose name had become an alias of the second model
ran again there, with other text. One whose name matched no alias got 404.

**Cause.** 0.1.0 accepted every name and stored none. `plan_model_table` recorded a former table only if its
model had a name, so no route searched the first model for those calls.

**Fix.** If a shard has had an earlier owner when the first table is published, the first model is recorded
as having accepted every name, as it is when the shard has stored its name.

**Cost.** In such a fleet, a call with an ID for another model is first looked up in the first model, as after
any move of an alias. A new fleet whose scheduler restarts before it has published its first table pays that too.

**Test.** `test_first_table_keeps_the_calls_of_a_store_that_names_no_model` in `tests/models/test_model_table.py`.
