# A server that rejected every request failed valid calls for good

**Found by** a model, testing 0.3.0.

**Symptom.** A vLLM with a wrong chat template was enrolled. It was always the less loaded server, so 90 of 100 valid
calls got its 400 beside a healthy one.

**Cause.** Discovery read a rejected probe as a missing option, and a client's 400 triggered no check.

**Fix.** A known server must complete a plain request to be enrolled. A generic server gets that request if it
rejects a call before it has completed any; if it rejects that too, it leaves until it accepts it, or for 60 s. A generic server
can have reasons to reject the probe, so a cell's only one stays, and its clients see its message.

**Cost.** One more request per enrolment.

**Tests.** tests/engine/test_wrong_servers.py, and `test_known_server_that_rejects_a_plain_request_is_not_enrolled`
(tests/engine/test_discovery.py).

**Regression**, found by a second model. One invalid call removed all but one of the healthy generic servers that
reject `stream_options`, for good. A server now leaves only if it also rejects two unstreamed probes, one without
`max_tokens`, and rejoins after 60 s. A faulty server therefore interrupts the calls that reach it once a minute, and
they run elsewhere. The tests are in tests/engine/test_wrong_servers.py.
