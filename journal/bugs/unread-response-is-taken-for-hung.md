# A response that waited for its host was taken for hung

**Found by** a model, reviewing the results that wait during a store's outage, before their release.

**Symptom.** With a full `$TMPDIR`, large responses wait in their servers. After an outage of over 10 minutes, the host aborted those requests as soon as it had a
lease again, and their calls ran again.

**Cause.** The deadlines of a silent request counted the time in which the host did not read it.

**Fix.** They count from the last time at which the response waited.

**Cost.** One assignment per waiting response, four times per second. A waiting response is
[spooled](unread-response-is-discarded.md) as long as the disk has room.

**Test.** `test_response_that_the_host_does_not_read_has_no_deadline` (tests/engine/test_suspicion.py).
