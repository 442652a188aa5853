# A session joined an explicit program of its name

**Found by:** a model, testing 0.3.0.

**Symptom:** Requests with `X-Session-Id: job1` became calls of the program that another client had
named `job1`.

**Cause:** A session's first program has the session's ID.

**Fix:** If that program exists and no session has ever used it, the shard declines, and the session
starts a successor.

**Cost:** One more round trip per untagged call of such a session. A session of 0.1.0 continues in a
successor.

**Test:**
`tests/gateway/test_call_identity.py::test_session_does_not_join_an_explicit_program_of_its_name`.
