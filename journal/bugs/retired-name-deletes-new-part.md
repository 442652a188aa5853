# A deletion under a retired model's name also deleted the program in its successor

**Found by** a model, testing 0.4.0 before its release. 0.3.0 has it too.

**Symptom.** `llama-3` was retired, and `llama-4` had the alias `llama-*`. `DELETE ?model=llama-3` deleted the
program in both models. `/results?model=llama-3` got 400, so the old results could not be listed.

**Cause.** Only a served model's name selected one model. A retired one was resolved like an alias.

**Fix.** A request for a whole program goes to the retired model and to the alias's models. The latter get the name in
`required_model_name`, and act only on a part in which a call has used it.

A first fix asked the successor only if the retired model lacked the program. A model that reviewed it found that a
client which kept the old name got 200 from `finish` and `DELETE`, while its new part continued.

**Cost.** A field in four messages. If both parts have used the name, `/results` under it gets 400, as for any alias
with two parts, and the old part's results can be read only by call ID.

**Tests.** `test_retired_name_selects_its_own_part_although_an_alias_matches_it` and
`test_retired_name_reaches_every_part_that_has_used_it` in tests/models/test_rollouts.py.
