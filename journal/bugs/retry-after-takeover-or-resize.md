# A retry ran its call again after a takeover, a resize or a gateway's pause

**Found by:** a model, testing 0.3.0.

**Symptom:** The retry of a call without an ID got a second sample in a new program. Conversely, a
gateway that returned after an outage could deliver a result that another client's retry had claimed.

**Cause:** Only the owner's memory said which calls were abandoned. A retry in a resize asked only
the target shard. A result sent to a paused gateway counted as delivered. Claims were not fenced.

**Fix:** A live program logs its abandonments and claims, and stays live during the retry window. A
`Move` carries the retry key, so the source exports that program or serves the retry. A gateway whose
ping is late gets no result, only a request to resend. A resend names its request, and gets 503
`call_claimed` after another's claim.

**Not fixable:** If a gateway or owner fails within about 0.75 s of a result, nobody knows whether the
client received it. The retry then runs again, since the alternative shares a sample. An
acknowledgement by the gateway only moves that window: it can die between its write and the
acknowledgement, and a written response can still be lost. The surviving nodes see the same messages
whether the first client retries or, after its success, another client with an equal body does. The
first case needs the stored result and the second a new one, so only a call ID can decide.

**Cost:** A log entry per abandonment and claim. An ended program with an unclaimed result stays in
memory for up to 60 s.

**Test:** `tests/scheduler/test_undelivered_results.py`, `tests/fault_simulation/test_retried_calls.py`.
