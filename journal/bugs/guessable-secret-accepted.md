# A guessable secret was accepted beyond loopback

Found by a model, reading 0.5.0.

**Symptom.** `secret = "x"`, or the manual's placeholder, let a fleet listen on every address. Whoever guesses it can act as a node.

**Cause.** The check required only that a secret is set.

**Fix.** `plas init` refuses such a secret for a new fleet whose file or store names a host beyond loopback. A node only warns,
because it cannot tell a new fleet from an emptied member of an old one, whose credentials cannot change. So a file that names
only loopback addresses, with a node that is told to listen elsewhere, gets only the warning.

A model that tested this fix found that it omitted the host of a SQLite store, and that it refused a loopback fleet without a
secret whose `gateways` named a proxy. Both are corrected.

**Tests.** tests/admin/test_guessable_secret.py.
