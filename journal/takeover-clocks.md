# What a takeover keeps

A live run with engine and scheduler failures had a wait of 320 s at a threshold of 120 s. Reading the code found two ways to
lose a wait. Each now has a test in `tests/scheduler/test_takeover.py`; we did not replay that run to attribute its wait.

- **Old tokens looked new.** The log does not hold every report. A host's snapshot thus showed tokens that the new owner had not seen, and
  restarted the wait of a call that had been preempted minutes before. Reports now carry the time since the last token, which needs no common clock.
- **Stored times were on the writer's clock.** An owner whose clock was behind restarted every wait, and one that was ahead promoted every call.

| Option for the clocks | Outcome |
|---|---|
| Store waits instead of times | Every waiting call would have to be logged again and again |
| Give each shard its own clock, which continues from the log | Every entry point and every statistic would convert times |
| Always resume at the last commit's time | The outage would not count, and every takeover would log all live programs again |
| **Stamp each commit, and shift only if the new clock is before the stamp or over 30 s after it** | Equal clocks cost nothing. The shifted programs are logged in the commit that changes the stamp's clock |

A resize stamps its pages in the same way. A dormant program's admission time is not shifted at a takeover, which affects only its priority.

The policy's measurements are an opaque value in one commit every 5 s. Before, a new owner guessed the service scale from
the live programs, among which long ones are overrepresented. That guess remains for logs of earlier versions. The scale's 497 bins took 4.5 KB,
so only those in use are saved.

`plas simulate --takeover` replaces the policy inside a running shard. Building a new shard from a log would also test the replay, which the fault
simulation already does, and would need a store in the simulator.
