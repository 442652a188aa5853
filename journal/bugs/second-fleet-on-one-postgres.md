# A second fleet took over a stopped fleet's PostgreSQL schema

Found by a model, testing 0.3.0.

**Symptom.** `plas up --retention-s 1` in a new directory, with the `--store` URL of a stopped fleet, served that
fleet's results and then deleted them.

**Cause.** A scheduler looked for another fleet only among the open sessions.

**Fix.** The first write stores a tag that derives from `secret` and `fleet_id`, and every write compares it.
The search of the sessions is gone.

**Cost.** A new `secret` or `fleet_id` cannot be told from a second fleet, so it needs `plas store --adopt`. The schema of
an earlier release has no tag, and goes to the fleet that migrates it.

**Tests.** `test_stopped_fleet_keeps_its_schema_until_another_adopts_it` and
`test_command_adopts_the_schema_for_a_new_secret` in tests/store/test_postgres_proofs.py.
