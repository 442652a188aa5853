# A deletion under a retired model's name also deleted the program in its successor

**Found by** a model, testing 0.4.0 before its release. 0.3.0 has it too.

**Symptom.** `llama-3` was retired, and `llama-4` had the alias `llama-*`. `DELETE ?model=llama-3` deleted the
program in both models. `/results?model=llama-3` got 400, so the old results could not be listed.

**Cause.** Only a served model's name selected one model. A retired one was resolved like an alias.

**Fix.** A request for a whole program goes to the retired model first, and to the alias's models only if that lacks
the program. A client that keeps using the old name therefore still reaches its new programs. Reads also pass a deleted
part; a deletion does not, because it can be a repeat.

**Cost.** One more round trip under such a name. To finish or delete the new part of a program that has both, name the
new model or none.

**Test.** `test_retired_name_selects_its_own_part_although_an_alias_matches_it` in tests/models/test_rollouts.py.
