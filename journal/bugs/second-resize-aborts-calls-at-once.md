# A resize that followed an interrupted one aborted running calls at once

**Found by** a model, testing the first commit of 0.4.0.

**How it showed.** `plas resize` first completed an interrupted resize, whose long calls used up the wait of 120 s.
Its own resize then gave 10 calls of about 30 s a second attempt.

**Cause.** The coordinator had one remaining wait for all resizes that it ran.

**Fix.** The wait starts again with each resize ID.

**Cost.** Such a command can take 120 s longer.

**Test.** `test_each_resize_of_one_command_waits_for_running_calls` in `tests/fault_simulation/test_resize_continuity.py`.
