# A removed shard's unreported work was never counted

**Found by** a model, testing 0.5.0.

**How it showed.** Programs were deleted while their host was paused, and the retirement of their cell ended. The work
was in no total.

**Cause.** The merge carried the totals, but not the attempts whose last report was missing.

**Fix.** Before the merge, the shard adds their ceilings to `unreported_service_us`.

**Cost.** That bound replaces a report that would have come a moment later.

**Test.** `tests/fault_simulation/test_cancelled_moves.py`.
