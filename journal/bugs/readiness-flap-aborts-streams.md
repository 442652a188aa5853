# A readiness flap aborted streams at the drain timeout

**Found by** a model, testing 0.5.0.

**Symptom.** A pod was not ready for 2 s. It got new calls again, but its older streams ended in `stream_diverged` at
`--drain-timeout-s`. A server that moved to another running host lost its long streams likewise.

**Cause.** A drain could not be cancelled, so the server became a second engine. The timeout ignored why the server drained.

**Fix.** A server that is assigned again resumes as the same engine. The timeout counts only while the source omits the server.

**Cost.** After a move to another host, both can have requests on the server for as long as its longest stream.

**Tests.** `test_stream_on_a_listed_server_outlasts_the_drain_timeout` in tests/discovery/test_fleet.py.
