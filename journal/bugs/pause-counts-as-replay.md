# A pause during a takeover delayed later failovers

**Found by** a model, testing a fix of 0.4.0.

**Symptom.** After a pause of 15 s just after an acquisition, the next failover took 40 s instead of 3 s.

**Cause.** After a replay, no lease expires for three times its duration, which included the pause.

**Fix.** That period ends once the store shows a further commit of the shard, because its owner has then finished its
replay. A peer's heartbeats would not show that: it also sends them while it reads the log. CPU time would omit a
pause, but also the wait for a contended CPU, for which the period exists.

**Cost.** The period is at most 60 s, so schedulers with a longer replay can take a shard from each other. If two owners
in a row pause before their first commit, the second one looks like a slow replay and keeps the shard for that period.

**Test.** `test_pause_during_a_takeover_does_not_delay_the_next_failover` (tests/fault_simulation/test_slow_takeover.py).
`test_pauses_during_two_takeovers_do_not_delay_the_next_failover` passes since that period [is gone](replay-blocks-heartbeats.md).
