# Forked sessions shared the call IDs of their parent's session

**Found by** a model, testing 0.4.0 before its release.

**Symptom.** Three sessions followed up one response, each with `X-Call-Id: turn-2`. The second got the first's answer,
and the third, whose input differed, got 422.

**Cause.** A follow-up always joined its parent's program, whose root is the scope of call IDs.

**Fix.** A follow-up with a call ID and a session other than that root copies the parent's prompt into its own session.
In an upgraded fleet, it first looks in the parent's program for a call of an earlier release.

**Cost.** One copy of the prompt per fork, and a lookup or two. The fork is a new program: it passes admission, starts
without attained service, and outlives the deletion of its parent.

**Test.** tests/gateway/test_forked_sessions.py.
