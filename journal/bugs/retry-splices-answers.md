# A retry spliced two answers into one

**Found by** a model, testing 0.3.0.

**Symptom.** After a server's crash, or a preemption without any fault, a plain text stream ended with a text
that no server answers, or with more tokens than the server's own limit. If vLLM's chat template rejected the
continuation, a valid call failed for good with 400.

**Cause.** The adapter checkpointed streamed text. If a retry contradicted it, the adapter sent the text as a
final assistant message for the server to continue. That is another request than the client's. Separately, the
connection pool silently sent a completion again if a reused connection closed, without a charge.

**Fix.** A result is the whole response to the client's own request. Real servers checkpoint nothing: all output
is streamed as deltas from offset 0, as that of requests with tools already was, and the gateway ends a
contradicted stream with `stream_diverged`. A dispatch to a server discards a stored checkpoint. A request whose
client has received output is neither preempted nor moved. Each completion has its own connection.

**Cost.** A sampled text stream no longer survives its server's crash: the client must resubmit. Such a stream
stays on a slow server, and holds its slot to its end. Each completion pays for a TCP and a TLS handshake.

**Tests.** `test_stream_after_a_crash_is_one_response_or_ends_in_an_error` (tests/engine/test_adapter.py),
`test_retry_repeats_the_request_and_returns_its_whole_response` (tests/engine/test_server_engine.py),
tests/engine/test_connection.py and tests/scheduler/test_server_outputs.py.
