# A late server could not join after a rejected reload

**Found by.** A model, reading 0.3.0.

**Symptom.** A server that was down at the start of `plas up` never got a cell if a reload had been
rejected before it answered.

**Cause.** The rejected settings were kept for the next change, which failed in the same way. A
server whose first answer came during that reload was also never seen as late.

**Fix.** The launcher keeps only settings that it has written, and compares the servers that have
answered with those that it has handled.

**Cost.** None.

**Test.** `test_late_server_joins_after_a_rejected_reload` in
tests/operations/test_reload_outcome.py.
