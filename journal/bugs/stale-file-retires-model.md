# A stale file retired a model, and a restored one left its aliases without a model

**Found by** a model, reviewing the [rollback of models](restored-file-keeps-alias.md) before its release.

**How it showed.** One of two schedulers had not got the file that added a model. SIGHUP to it, as for a renewed certificate, moved the
alias back, and the new model got 404. Separately, restoring a file without `[models]` gave the alias 404 until SIGHUP, which
`helm rollback` never sends.

**Cause.** A stale file and a restored one have the same content. And a model accepts every name only while no other is served.

**Fix.** A scheduler remembers the served models of the last table that its file matched, and its file can omit only those. Until
SIGHUP, a model that would accept every name gets the aliases of all served models.

Trusting the file of a start as well was rejected, because a restart would then turn a stale file into a restored one. The alias `*` was
rejected, because it also matches the names of retired models.

**Cost.** After a restore and a restart, SIGHUP does not roll back. `plas status` fails, and says to set `retired = true`.

**Tests.** The last five of `tests/models/test_model_table.py`.
