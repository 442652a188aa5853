# After a partition had healed, a failover waited for etcd

**Found by** a model, in etcd's log, while it fixed the outage from one cut link.

**Symptom.** The link between the standbys was cut for 60 s and repaired. `plas status` passed, and the primary then lost
power. No call completed for 44 s.

**Cause.** etcd 3.5.16 does not time out a silent stream from a peer. `ss` showed the old connections still open, with
their next retransmission 42 s away; TCP's backoff reaches 120 s. Each member had a quorum through the third one, and
the members' own connections had recovered, so the status showed nothing.

**Fix.** etcd connects to its peers through a small proxy in the supervisor (`HTTPS_PROXY`), which ends a connection after
5 s without a TCP acknowledgement. etcd then dials until the link is back. TLS stays end to end. The same fault now
stops calls for 2.7 s, and for 3.3 s if only etcd's port was blocked (one run each).

Restarting etcd after a partition was rejected: it restarts PostgreSQL, which costs the member its vote.

**Cost.** While a supervisor is paused, its etcd is cut off. That member could not vote in a failover anyway.

**Test.** `tests/store/test_etcd_proxy.py`.
