# A removed API key kept working after a reload

**Found by.** A model, testing 0.3.0.

**Symptom.** `plas reload` exited with 0 although the gateways had rejected the file, because a
certificate did not match its key. It also exited with 0 after a change of `[policy]`, which it does
not apply. It blocked if `plas up` had started while its servers were down.

**Cause.** `plas up` only signalled its children, did not load the TLS files, and handled SIGHUP
only once it was ready.

**Fix.** It validates everything before it writes. Each child reports the outcome of its reload in a
file, and the command fails unless all have applied the whole file and the gateways have its models.
Readiness is polled from the main loop. Keys that need a restart are set aside before the topology
is built: an added `[tls]` used to change the gateways' published URLs to https.

**Cost.** `plas reload` exits with 2 where it left something out, and takes 30 s to report a paused
process.

**Test.** tests/operations/test_reload_outcome.py.
