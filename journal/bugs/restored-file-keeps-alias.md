# Restoring the file did not roll a model back

**Found by** a model, testing 0.5.0.

**How it showed.** With separately started roles, an alias stayed on the new model after the former file and SIGHUP.

**Cause.** That file omits the new model, and a scheduler ignored every file that omitted a served model.

**Fix.** A changed file that matches an earlier model table moves the aliases back at once, which destroys no work and needs
no signal, as after `helm rollback`. SIGHUP retires the omitted models. A restart on a stale file still changes nothing.

This fix caused [two bugs](stale-file-retires-model.md).

**Test.** `test_restored_file_rolls_back_at_once_and_retires_the_new_model_on_request` in `tests/models/test_model_table.py`.
