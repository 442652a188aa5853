# A failed read blocked later imports

**Found by** a model, reading the handling of lost rows. It was shown only in the shard harness.

**Symptom.** After a read of lost data had failed, the target shard of a resize answered `not_ready` for that program
until its next takeover, and after a large page for every program.

**Cause.** The failure released neither the program's key nor the page's share of the import backlog.

**Fix.** It releases both.

**Cost.** None.

**Test.** `test_failed_read_blocks_no_later_import` (tests/scheduler/test_import_backlog.py).
