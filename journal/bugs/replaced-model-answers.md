# A replaced model answered under the old name

**Found by** a model, testing 0.3.0.

**Symptom.** After a proxy switched a server's URL to another model under load, 42 of 44 answers were that model's.

**Cause.** The adapter skipped its probe of `/v1/models` while tokens arrived, did not read `model` in responses, and
llama.cpp ignores the `model` of a request.

**Fix.** The probe also runs under load. A response is committed only if it names the cell's model, or the alias
that the server used for the test request at its enrolment. Since a server can repeat the request's `model`, a probe
of `/v1/models` also follows each response. A server that fails either check leaves, and its calls are retried.

**Cost.** Two more probes per second and busy server. Each result waits for one probe. If the
probe fails, the response is committed, or a crash right after it would run the call again.

**Tests.** tests/engine/test_wrong_servers.py.

**Regression**, found by a second model. An unstreamed response ends its call's promotion, so a waiting promoted call
could preempt it at its own arrival. In 0.3.0 that discarded the whole response. With the model check, which looks up
the request, it crashed the host. A response with a finish reason is now never moved and starts no preemption
(`test_whole_response_is_not_preempted`, tests/engine/test_server_progress.py).
