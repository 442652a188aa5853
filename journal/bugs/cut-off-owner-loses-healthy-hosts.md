# An owner in a cut-off zone ran healthy hosts' calls again

Found by models, testing 0.5.0.

**Symptom.** After the owner's zone had been cut off for 3 to 7 s, calls on healthy servers of other zones ran again: 28 calls in
18 cuts. A started stream also lost its 30 s wait for a silent host if it had a dependent and its gateway was silent too, or if
the owner crashed meanwhile.

**Cause.** Three guesses stood in for evidence. One responsive host proved that the owner was connected, even in its own zone. A
dependent or a poll meant that no stream was left. An owner that refuses connections meant that every silent host had exited.

**Fix.** A host's silence counts only while the store has answered within 1 s, because the store needs a majority of the zones.
Only another stream, or a client that has left, shows that no stream waits. Hosts connect to every scheduler of their cell, so a
successor knows which of them have closed their connections, and it sees a restart under the same name.

**Cost.** A host that is cut off together with the store's primary is lost up to 3 s after the store's return, not at it. If a
successor has never heard an exited host, that host's started streams end after 30 s, not 7.

**Tests.** tests/balancing/test_zone_loss.py.
