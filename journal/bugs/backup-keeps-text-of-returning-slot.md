# A backup held deleted text of slots that were returning

**Found by** a model, testing 0.5.0.

**How it showed.** After a growth, a deletion and the start of a shrink, the first cell's backup had the deleted
prompts.

**Cause.** A shard's log counted as current for every slot that the shard owned.

**Fix.** In a moving slot, the backup keeps only programs that have a row or are live, in the target as in the source.

**Cost.** None.

**Test.** `tests/fault_simulation/test_recovered_moves.py`.
