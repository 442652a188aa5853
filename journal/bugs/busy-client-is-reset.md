# A gateway reset the responses of a busy SDK

**Found by** a model, testing 0.6.0 before its release. 0.5.0 also reset its streams.

**Symptom.** One `openai.AsyncOpenAI` started 64 calls with results of 13 MB. They had 104 runs, and 18 ended in an error. As streams, 47 ended in `ReadError`.

**Cause.** The SDK parses one result for 5 s, and reads no socket meanwhile. A gateway that was short of memory took 5 s without a read for a dead
client, and any gateway 60 s. It did not tell the shard of a cut response, so the retry ran again.

**Fix.** The unread output moves to an unnamed file instead, and a client can stall for the timeout that it states, up to 600 s. For that, a
transport gets 128 KiB at a time, as it did under TLS. If a connection ends before the transport had the end of a result, the gateway
sends `AbandonCall`. The 64 calls then had 64 runs, and no error, also as streams.

Only postponing the reset would have been shorter, but a paused SDK would then block its tenant's other large results for 10 minutes.

**Cost.** One more copy of a response above 128 KiB. Up to 16 times `gateway.unsent_bytes` in `$TMPDIR`, which the event loop reads without a thread.

**Tests.** tests/http/test_output_queue.py, `test_stalled_response_waits_for_the_timeout_that_its_client_states` (tests/http/test_server.py), and the
tests of a stalled client and of a cut response in tests/gateway/test_large_results.py.
