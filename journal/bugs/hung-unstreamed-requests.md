# Hung unstreamed requests kept their calls for hours

**Found by** a model, testing 0.3.0.

**Symptom.** A hung request without `max_tokens` was retried after 80 minutes instead of 600 s. A vLLM without metrics
whose engine hung stayed enrolled, and took further calls.

**Cause.** An unstreamed request shows nothing until it ends. Its timeout allowed for an output that fills the context,
and a silent server with unknown slots always counted as full.

**Fix.** A request without `max_tokens` is retried after 600 s, and its next one gets four times as long, so a long output
still completes. The timeout restarts whenever vLLM's metrics show new tokens and all open requests, or llama.cpp's
`/slots` show them. Where those answer, it also applies to a request with a `max_tokens`. A server that has
published KV events and now publishes none is hung, not full. One that shows neither gets no new requests after 30 s of
silence, while another engine exists.

**Cost.** On a server without those metrics, an unstreamed output that has no `max_tokens` and takes over 600 s runs twice.
A server without metrics, events or known slots cannot be told from a full one, so its open requests wait for their timeouts.
On a server that reports no load, a hung request with a `max_tokens` still gets four times that output's duration: it
looks exactly like a healthy one, which a shorter timeout would run twice (tests/engine/test_known_issues.py).

**Tests.** tests/engine/test_health.py, and the silent requests of tests/engine/test_server_progress.py.
