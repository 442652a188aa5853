# An unknown parameter in a PostgreSQL URL made schedulers wait for ever

Found by a model, testing 0.3.0 with `?connect_timeout=5`.

**Cause.** asyncpg sends a parameter that it does not know as a setting of the session. The server rejected it, and
the pool took that for an outage.

**Fix.** A rejected setting is a configuration error, like a wrong password, and its message names the parameter.

**Test.** `test_url_parameter_that_the_server_rejects_is_named` in tests/store/test_postgres_proofs.py.
