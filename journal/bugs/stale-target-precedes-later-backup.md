# A continued move preferred a stale copy to a later backup

**Found by** a model, testing the fix for [several sources](../earlier-sources.md).

**How it showed.** One cell's backup was two resizes older than another's, and both were restored during a third. All 44 later
results of the newer backup got 404, although the plan said that it supplied them.

**Cause.** The further sources had the order of the newer backup's open move, even if its target's store predated that move.

**Fix.** The rule that decides whether a move continues also orders the further sources.

**Cost.** None.

**Test.** `tests/fault_simulation/test_earlier_sources.py`.
