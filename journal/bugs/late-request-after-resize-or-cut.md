# A stale request could follow its resend after a resize or a cut link

**Found by** a model, reading 0.4.0 before its release. Neither case was shown on a live cluster.

**Causes.**

- Only a program's shard knows that the SDK has replaced a connection. A gateway that was cut off during a resize sent
  its stale copy, such as a `DELETE`, on to the program's new shard.
- A gateway closed a silent scheduler connection without a reset, so the kernel kept retransmitting its requests.

**Fix.** An SDK request that a later slot map sends to another shard gets 503, as after a takeover, and only a client
that still waits repeats it. A gateway resets a silent connection.

**Cost.** 50 ms for an SDK request that is in flight when its slot moves.

**Tests.** tests/gateway/test_late_requests.py and test_directory.py.
