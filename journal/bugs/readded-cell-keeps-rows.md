# A cell that was added again served another program's prompts

**Found by** a model, testing 0.5.0.

**How it showed.** Follow-ups got 200 on the prompt of a lost program with the same ID, and a deleted tenant's text
stayed.

**Cause.** A removed shard discards its log, which alone refers to the results and archived prompts of live programs.
Only a scheduler with other shards purged those rows, and the archive kept the old prompt on a conflict.

**Fix.** A scheduler purges a removed shard before it stores a map that adds the shard again. An archived prompt
replaces a different one.

**Cost.** Such a resize waits for the purge. In a shard that 0.5.0 has already added again, the former results stay on
the disk.

**Test.** `tests/fault_simulation/test_recovered_moves.py` and `tests/store/test_contract.py`.
