# Stopping `plas up` cut open streams without an error event

**Found by.** A model, testing 0.3.0.

**Symptom.** After SIGTERM to `plas up`, a client's stream ended in a closed connection, with no
event that said why.

**Cause.** `plas up` stops its gateways with SIGINT, after which a gateway aborted its connections.
Only a drain failed the open requests first.

**Fix.** Whenever a gateway ends, it fails its open requests with `gateway_stopping`, and briefly
lets those errors leave.

**Cost.** A gateway's exit takes up to 0.2 s longer.

**Test.** `test_stream_ends_with_an_error_event_when_up_stops` in
tests/operations/test_restart_and_stop.py.
