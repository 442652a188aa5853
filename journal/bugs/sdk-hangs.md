# The SDK hung, with all of its calls

Found by a model, testing 0.3.0.

| Symptom | Cause | Fix |
|---|---|---|
| An upload of over 0.5 s restarted without end | The ping waited behind the upload, and silence meant death | The gateway reports a frame that is still arriving. A request that silences one gateway after another gets twice the time with each |
| A body above 96 MiB got no 413 | The gateway closed the connection, and the client resent the body | The upgrade states the limit, and the client raises 413 itself |
| After an outage above `retry_timeout_s`, repeated requests failed at once for ever | The channel counted the outage, and a request in every tick kept the count | Each request has its own outage, which a connection that only opens does not end |
| A forked child waited for ever | It has no thread that runs the loop | It starts its own loop and connections |
| Threads waited for ever after `close()` | They scheduled work on a loop that was stopping | A lock orders each request before the drain, or makes it raise |

A second model found two faults in these fixes. The doubled time was not reset for a client with little traffic, and a backlog of
small frames produced no notice. Both have tests.

**Cost.** The channel scans its pending requests four times a second.

**Tests.** tests/client/test_outages.py, and `test_slow_upload_is_reported_to_a_client_that_takes_notices` in
tests/gateway/test_multiplex.py.
