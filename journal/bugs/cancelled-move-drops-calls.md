# A cancelled move dropped open calls, and then stopped its shard for good

**Found by** a model, testing 0.5.0.

**How it showed.** After a recovery, or the restore of a backup from a shrink, admitted calls got 404. After one
resubmission, each takeover ended in an `AssertionError`.

**Cause.** An export stores a program with its open calls. When the slot returned, the source loaded that row like any
dormant one: without the calls, but with their count.

**Fix.** The source logs such exports, and resumes them when it owns their slots again. A request or retention resumes
those of earlier releases. A snapshot with gaps in its call indexes opens; a store that 0.5.0 had left unable to start
served all 40 results. The order of a backup's copies was not at fault.

**Cost.** A call that 0.5.0 has dropped still counts in `call_count`.

**Test.** `tests/fault_simulation/test_cancelled_moves.py`.
