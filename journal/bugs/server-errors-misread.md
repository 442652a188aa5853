# Wrapped errors and cut streams were misread

**Found by** a model, testing the code for 0.4.0.

**Symptoms.** An overflow that a proxy reported with its server's JSON inside the message was an ordinary 400, so agents
did not compact. An error with `"detail": null` became `HTTP 400: None`. A stream that was cut between its finish reason
and its usage gave a result with estimated token counts.

**Causes.** The rule that ignores quoted output stopped at the proxy's first brace. `detail` took precedence over
`message`. A closed connection counted as the end of a chunked body.

**Fix.** The rule skips a proxy's wrapper up to its `message`, and knows LiteLLM's name for an overflow. The first field
that is not empty is the message. A chunked response that is cut before its usage is retried, as after any crash.

**Cost.** Such a call runs twice, and a sampled stream then ends in `stream_diverged`.

**Tests.** tests/engine/test_rejections.py, test_connection.py and test_discovery.py.
