# A burst passed the limit on active programs

**Found by** a model, checking the proof of the progress bound for 0.6.0.

**Symptom.** With a limit of 20 slots and 4 queued calls per commit, 60 programs that submitted within one commit were all admitted.

**Cause.** A shard passes 256 calls per commit to its policy, and holds the rest. Those took no slots, so admission did not see them.

**Fix.** A held call reserves its slots. Those that a takeover holds do not, because the limit is too low until the engines have attached.

**Cost.** None measured.

**Test.** `test_burst_within_one_commit_keeps_the_limit` (tests/scheduler/test_slots.py).
