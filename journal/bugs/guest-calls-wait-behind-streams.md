# Short calls waited for an idle slot of another shard's server

**Found by** a model, testing the code for 0.4.0.

**Symptom.** Calls of 5 tokens that needed another shard's larger server got no answer in 70 s while it ran 2 or 7 streams
on 8 slots. The same calls of the server's own shard were answered at once.

**Cause.** Every call on a guest was a background call, which the adapter holds for the sake of foreground streams. The
shard also counted the streams that the server's slot reserve excludes as users of slots.

**Fix.** The policy computes the priority of these calls too. A guest reports the server's exclusions, and the time for
which outputs can block it. The shard applies the former as it does for its own servers, and adds the latter to
`worst_case_bound_s`.

**Cost.** Calls still wait for a full guest in their order of arrival. A blocked guest raises the bound of all prompt sizes.

**Tests.** tests/scheduler/test_guest_engines.py and tests/engine/test_guest.py.
