# Misspelled PostgreSQL parameters were ignored

**Found by** a model, testing 0.3.0.

**Symptom.** A member started normally with an unknown name or an invalid value in `[postgres_parameters]`.

**Cause.** Patroni drops such a setting, with a warning in its own log only.

**Fix.** The member lets `postgres` parse the settings before it starts, and exits with that error.

**Cost.** A configuration with such a setting must be corrected before the upgrade.

**Test.** `test_bad_member_configuration_names_its_cause` in `tests/store/test_members.py`.
