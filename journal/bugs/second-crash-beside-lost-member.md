# With one member down, a second crash of PostgreSQL before the election stopped commits

**Found by** a model, reviewing the fix for [one such crash](crash-beside-lost-member.md).

**Symptom.** The primary's PostgreSQL crashed, restarted as a standby and crashed again. Commits waited for the third member.

**Cause.** Each start of PostgreSQL replaced the note about the sole standby, so the second start cleared it.

**Fix.** The note outlasts a run that published no status as a primary or as a streaming standby. Each promotion clears
`synchronous_standby_names`, and a name is added only after such statuses of both members. That run therefore took part
in no commit, and any later commit is on the sole standby.

**Remaining.** A member that crashes between its promotion and the confirmation still needs all three. A peer could have
its new timeline, or another one with the same number. An expected failure in `test_scenarios.py` shows it.

**Cost.** None.

**Test.** The two tests of a second crash in `tests/store/election_simulation/test_sole_standby.py`.
