# Claude Code 2.1.223 drops all reasoning under an alias

**Found by** a model, testing 0.5.0. It was seen once.

**Symptom.** With an alias as its model, Claude Code 2.1.223 dropped all reasoning. 2.1.361 did not.

**Cause.** It was not investigated. A reply has the model's true name instead of the alias, which that version may take for a change of model.

**Fix.** None. It is a known issue, and has no test, because the tests do not run Claude Code.
