# A takeover's replay blocked its scheduler

**Found by** a model, testing 0.5.0.

**Symptom.** The replay of a large log was one event of seconds, in which the scheduler's other shards and its lease waited.
A [grace period](schedulers-exchange-large-shard.md) excused that silence, and [could delay](pause-counts-as-replay.md) a failover by a minute.

**Fix.** The replay and the takeover of the programs run in events of 1 MiB, and the grace period is gone. A shard with 30,000
programs and about 450 MB of histories moved in 5 s, with one acquisition.

**Cost.** The new owner still reads the whole log before it applies any of it. It peaked at 790 to 872 MiB, where the former one had 891.
In one run on an overloaded machine, the takeover took 9.6 s and a call failed, with a status that was not recorded. The times in which
hosts may attach now start at the last step, but that was not shown to be the cause.

**Test.** `tests/fault_simulation/test_slow_takeover.py`.
