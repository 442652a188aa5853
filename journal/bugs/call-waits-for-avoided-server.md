# A call waited for a server that it avoided

**Found by** a model, testing 0.5.0.

**Symptom.** On an idle fleet with a tier, a follow-up waited minutes for its context on a reserved server, or on one behind a
slow link. All batch calls waited with it, and batch calls for an adapter waited if its server was reserved.

**Cause.** Placement excluded that server, and every other for the recompute that it would save. Spare calls yielded to any queued
interactive call.

**Fix.** Only copies on servers that the call would take count. A call ignores a reserve that has over an eighth of its engines.
Spare calls yield to a call that waits for its context only on that engine and on those with interactive calls.

**Cost.** A call behind a slow link recomputes its context elsewhere, as it does without a tier.

**Test.** The last four tests of tests/policy/test_idle_engines.py.
