# A request crashed servers without end behind a proxy

**Found by** a model, reviewing the fix in [server-errors-end-admitted-calls.md](server-errors-end-admitted-calls.md).

**Symptom.** One request crashed four servers 52 times in 80 s, and its call still waited. Release 0.5.0 stops at 16.

**Cause.** A 503 was no crash if `/v1/models` answered, without a limit. A proxy can list its models from its configuration.

**Fix.** A generic server's 503 is no refusal if it takes over 1 s, outside a pause. No 503 is one after 32 discarded requests.

**Rejected.** Counting every 503 of a generic server would fail a call that meets 16 servers which were already down.

**Cost.** A request that crashes such a server within a second, or one with a `--server-kind`, does so 48 times.

**Test.** `test_proxy_that_lists_its_own_models_does_not_hide_crashes` (tests/engine/test_paused_server.py).
