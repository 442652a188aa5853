# The dashboard's rejections were wrong after a restart or a resize

**Found by** a model, testing 0.3.0 in a browser.

**Symptom.** Rejected programs were 35 to 63% too high after a resize or a takeover, and 29% too low after a restart of
the gateway. The table of tenants could show none under a tile of 291. A paused cell showed 0.

**Cause.** A shard's next owner counted each retry as a first rejection. The tile summed the gateway's samples, while
the table had only what owners had told an open page.

**Fix.** The tile and the table have one source, which every sample updates. Owners report the hash of each rejected
program, and the gateway counts a hash once. A new gateway reads the last 30 minutes of the current owners. What a
former owner has not reported is lost, so such a window is marked with `≥`. Making rejections durable would add a write
to the path that sheds load.  Under `steady` at load 5 on 8 engines, one run each: 2,261 of 2,261 programs after a
shrink (before the fix, 2,630 for 2,201), 1,854 for 1,853 after a gateway's kill (1,465 of 1,823), and `≥ 2,171` of
2,240 after a scheduler's kill.

**Cost.** A shard keeps up to 50,000 more entries, and a gateway up to 200,000.

**Test.** tests/scheduler/test_rejection_history.py, and `test_rejected_programs_count_once_across_restarts`
(tests/operations/test_dashboard_changes.py).
