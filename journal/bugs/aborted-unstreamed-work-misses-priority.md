# An aborted unstreamed request added nothing to its program's priority

**Found by** a model, testing 0.5.0.

**Symptom.** A program whose long unstreamed calls were cancelled or preempted kept the priority of a new one.

**Cause.** Such a request shows no token, so all of its work counted only as an upper bound.

**Fix.** The decode steps between load reports that show every request running, and no queue, count as its work, up to what its age allows.
That figure is billed too, so it omits the prefill, which a cache can have saved. Without load reports nothing is known.

**Cost.** None. The charge is unchanged.

**Tests.** tests/engine/test_cancelled_usage.py. tests/known_issues/test_missing_work.py shows what remains.
