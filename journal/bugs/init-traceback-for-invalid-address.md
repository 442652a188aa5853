# `plas init` printed a traceback for an address without a port

**Found by** a model, reading the check for a guessable `secret` before its release.

**Cause.** Only the nodes checked the addresses of their configuration. The other commands parsed them at their first use.

**Fix.** `load_config` checks the addresses of schedulers, store members and gateways for every command.

**Test.** `test_invalid_address_in_the_configuration` (tests/operations/test_invalid_input.py).
