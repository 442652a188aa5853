# A retry took another client's running stream

Found by a model, testing the changes for 0.6.0.

**Symptom.** During a gateway's pause of 2.5 s, a marked retry with an equal body got the sample of a stream that had begun 4 s
earlier. That stream ended in `call_claimed`.

**Cause.** A gateway that missed a probe lost all its equal calls, although no SDK retries a stream that has started.

**Fix.** A probe follows a stream's first output. Once it is answered, no retry probes or redirects that stream.

**Cost.** At most four more probes per gateway, shard and second. A client that itself marks its retry of a started stream
runs it again until the silent gateway's connection is closed, as in 0.5.0.

**Tests.** `test_retry_takes_no_stream_that_its_gateway_has_started` in tests/scheduler/test_probed_retries.py.
