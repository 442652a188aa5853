# A resumed gateway ran HTTP requests that their clients had resubmitted

**Found by** a model, testing 0.4.0 before its release.

**Symptom.** A `DELETE` timed out at a paused gateway and got 404 at another. When the first resumed, it deleted a
result that had been acknowledged since. Likewise, a program that had got 429 ran.

**Cause.** Only the SDK's connections checked whether the client had closed them before their data was read.

**Fix.** For 2 s after its event loop has stalled for 0.5 s, a gateway drops the input of every closed connection. At
other times, a client can still send a call with an ID and close at once.

A reviewing model found two faults in that. Connections from after the stall lost their requests too; the kernel's time
of their last output now exempts them. An asyncio client closes TLS with `close_notify` and no FIN, so delayed input
now waits one iteration of the loop, in which the transport reports that close.

**Cost.** A timer every 0.1 s.

**Limit.** A request that the gateway has read before its pause, or that waits for a cut link, can still take effect
late. A plain HTTP request has no session and number by which a scheduler could order its copies. No check
in the gateway can replace them: a pause can begin between any check and the write that follows it, and a cut link
hides the client's close. A deadline would need synchronized clocks and the client's timeout.
[Another entry](isolated-gateway-resends-deletion.md) covers deletions across a longer cut.

**Test.** tests/http/test_stalls.py. The limit has an expected failure in tests/gateway/test_late_requests.py.
