# Engine hosts ignored a reload

**Found by** a model, testing 0.3.0.

**Symptom.** After a reload turned API keys on, tenants still shared a server's cache. A reloaded
`limits.context_tokens` did not apply to real servers, so `truncation: auto` cut prompts to the former limit.

**Cause.** `plas engine` had no handler for SIGHUP, and each enrolment kept its first configuration.

**Fix.** The host reloads as the other roles do, and passes the configuration to its enrolments. A generic server that
was enrolled without keys has had no test of `cache_salt`, so it gets tenant markers until that test has ended.

**Cost.** In a fleet, engine hosts need SIGHUP too, and should get it before the gateways.

**Tests.** tests/engine/test_reload.py.
