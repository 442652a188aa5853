# A server's graceful stop made its unstreamed calls run again

**Found by** a model, testing the code for 0.4.0.

**Symptom.** A proxy refused new connections for 2 s while it completed its requests. A call of 30 s ran twice.

**Cause.** After a failed test request, 8 s of silence ended the open requests, and an unstreamed one is always silent.

**Fix.** If connections are refused, the requests keep their own timeouts, because a crash would have closed the open
connections too. After 502 or 503 they get 128 s. A model then found that a shard with no other server stalled for that
long beside idle ones, so such a server gets 128 s and 8 s.

**Cost.** A server that hangs during its shutdown keeps its calls for at least 600 s, and a proxy that has lost its server
for 128 s. Such a proxy sends the same bytes as one that drains, so a longer request still runs again there. Other failures
of the test request keep the 8 s.

**Test.** tests/engine/test_silence.py. Its expected failures show the longer request, and the shard's remaining stall.
