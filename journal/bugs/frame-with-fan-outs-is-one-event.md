# A frame of results with large fan-outs was one event

**Found by** a model, testing 0.6.0 before its release.

**Symptom.** The roots of 200 programs, each with up to 1,000 follow-ups, ended during a pause of their hosts. One frame then took
the scheduler 497 ms. No shard moved.

**Cause.** The CPU budget is checked between frames, and a frame has up to 256 results, or as a snapshot thousands.

**Fix.** The driver divides a frame once its results have 1,024 dependent calls, and the remainder goes first in the next event.
A snapshot lists the later results as running, as a host does for held ones. The longest event with a frame then took 50 ms.
A round can now take seconds, so a host whose frames wait behind one no longer counts as silent.

**Cost.** One more pass over each frame's reports, which was not measured.

**Limit.** The commits of that load still take up to 320 ms, because each visits every open call of each changed program. No fix
was tried.

**Tests.** tests/scheduler/test_report_steps.py.
