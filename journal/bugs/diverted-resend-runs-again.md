# A proxy's resend ran again if only one of its two gateways reached the cell

Found by a model, testing 0.5.0.

**Symptom.** One gateway diverted a new conversation and the other admitted it in its own cell, in either order.

**Cause.** A gateway that reached the cell looked for a diverted call only within a minute of that cell's return. One that did not reach it
diverted every request that the proxy had received after the loss.

**Fix.** While any cell has diverted programs, a new conversation from a proxy is first looked up under its fallback roots. A request that
the proxy has had for over 2 s is not diverted.

**Cost.** One more commit for such a conversation, until an hour after the last diverted call. A resend, or a request whose proxy's clock is
over 2 s behind the gateway's, waits for its cell.

**Limits.** nginx and HAProxy resend with the same headers, so a resend within 2 s equals a first attempt. The gateway that gets it reaches
no node that has seen the first one. Only diverting nothing would close that, which failed 102 of 679 new conversations in
[cell-outage.md](../cell-outage.md).

**Tests.** tests/fault_simulation/test_cell_outage.py.
