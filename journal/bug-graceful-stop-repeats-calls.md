# A server's graceful stop made its unstreamed calls run again

**Found by** a model, testing the code for 0.4.0.

**Symptom.** A proxy refused new connections for 2 s while it completed its requests. A call of 30 s ran twice.

**Cause.** After a failed test request, 8 s of silence ended the open requests, and an unstreamed one is always silent.

**Fix.** They get 128 s if connections are refused. A crash would have closed the open ones too.

**Cost.** A server that hangs during its shutdown keeps its calls that long. Other failures of the test request keep the
8 s, because they do not tell a drain from a dead engine.

**Test.** tests/engine/test_silence.py.
`test_unstreamed_request_outlasts_a_long_stop_or_one_with_errors` is expected to fail.
