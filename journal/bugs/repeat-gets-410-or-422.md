# A valid repeat got 410 or 422

Found by a model, testing 0.5.0.

**Symptom.** A repeat with another `user`, or another field that is listed as ignored, got 422. A repeat under the ID that the gateway had
generated got 410, if its call had continued a response of another session.

**Cause.** Ignored top-level fields are forwarded to the server, and all forwarded fields were hashed. A session's alias had moved the
follow-up to the session's root, which a generated ID cannot hold.

**Fix.** From fleet version 6 on, those fields are added after the hashes, and a repeat is compared in both forms. The repeat of a generated
ID is also looked up under its session's root. An alias moves a call only to that root, or to one that its ID can hold.

**Cost.** One more lookup for such a repeat.

**Tests.** tests/gateway/test_repeat_forms.py and tests/scheduler/test_inferred_programs.py.
