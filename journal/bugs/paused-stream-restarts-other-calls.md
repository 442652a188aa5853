# One stream with pauses restarted the other calls of a healthy generic server

Found by a model, testing 0.5.0 and the fix of [request-delay-restarts-healthy-calls](request-delay-restarts-healthy-calls.md).

**Symptom.** One stream showed only every 300th token. The four other calls of its server were aborted, and took 29 s instead of 20.

**Cause.** Without running usage, a chunk counts as one token. The stream's pauses both made the server look slow and confirmed it.

**Fix.** A stream confirms a slow step only if the server reports its token count. Otherwise a test request must.

**Cost.** Running calls stay on a slow generic server that has no such counts and no free slot. Such a stream still lowers its
server's estimated speed, so new calls can avoid that server.

**Tests.** tests/engine/test_paused_stream.py, which was an expected failure before the fix.
