# A session joined an explicit program of its name

**Found by:** a model, testing 0.3.0.

**Symptom:** Requests with `X-Session-Id: job1` became calls of the program that another client had
named `job1`.

**Cause:** A session's first program has the session's ID.

**Fix:** If that program exists and no session has ever used it, the shard declines, and the session
starts a successor.

**Cost:** One more round trip per untagged call of such a session. A session of 0.1.0 continues in a
successor.

**Limit:** In the other order, `X-Program-Id: job1` joins the session's program. Its replies carry that
header, so the request equals a valid resubmission or continuation. Only another ID for a session's first
program could separate the two, which would break clients that read or delete it by the session's ID.
A prototype appended `~plas-session` to that ID. It separated them, but `GET` and `DELETE` under every
session's ID then got 404, so a deletion that works today would leave the text. It was discarded.

**Test:**
`tests/gateway/test_call_identity.py::test_session_does_not_join_an_explicit_program_of_its_name`.
