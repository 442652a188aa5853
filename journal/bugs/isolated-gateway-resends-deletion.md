# A gateway resent an abandoned deletion after a cut

**Found by** a model, reproducing a known issue on real processes.

**Symptom.** A gateway read a plain HTTP `DELETE`, and was cut off from the client and the schedulers for 10 s. The client
resubmitted it elsewhere, got 404, and completed a call in a new program of that ID. After the cut, that call got 410.

**Cause.** A gateway resends every pending request when it reconnects, and the client's close had not yet reached it.

**Fix.** A gateway records when its last connection to a cell has ended in silence. A plain HTTP deletion, finish or
cancellation from before that gets 503 `outcome_unknown` instead of a resend, so only a client that still waits repeats
it. The reset of those connections discards the first copy. A crash or pause of one of several schedulers changes nothing.

**Cost.** Such a request also gets that 503 if all schedulers of its cell pause for 4 s.

**Limit.** These can [still take effect late](resumed-gateway-runs-abandoned-requests.md): a request across a pause, or
across a cut that is partial or shorter than the 4 s of silence; a call; and a change that begins with a read, as a
tenant's deletion or a cancellation among several models does.

**Test.** tests/fault_simulation/test_isolated_gateway.py.
