# A large result counted as delivered while it still waited

**Found by** a model, testing 0.6.0 before its release.

**Symptom.** A gateway with slow clients was killed 8 s after its last call had ended. All 12 calls without an ID whose clients had not got one byte ran again.

**Cause.** A shard forgot a result 0.5 s after it had passed it to its driver. A large one can then wait for minutes, in the scheduler's outbox or in
the gateway. Behind 64 MiB the driver also replaced it by a `Redirect`, after which a retry that had claimed it started a new call.

**Fix.** A shard remembers the delivery of a large result for 60 s. The driver reports each result that it has discarded. A gateway drops a result that has
waited for 0.25 s, says so with `AbandonCall.is_waiting`, and fetches it again for its turn. Meanwhile the shard treats it like one that it withholds:
a retry gets it only if the request ends, or if the gateway fails or answers no probe. The report only prolongs the delivery that has its request ID,
so a late one cannot offer a result that has been fetched again.

| Option | Verdict |
|---|---|
| A plain `AbandonCall`, with no new field | Another client's retry would take the result of a healthy request, whose retry takes the next one |
| The gateway keeps the result, and reports when it renders it | A lost report gives two clients one sample |
| Drop it, and fetch it again | Chosen. Only this option was built |

**Cost.** A second read and transfer of each such result that waits. Its program stays in memory, and does not expire, for 60 s.

**What remains.** A response that the gateway's crash cuts still runs again. Its last byte would have to wait for the shard, which was not tried. A new owner
knows no deliveries. In three crashes with 120 calls, 99 cut responses ran again, and 1 of 75 without a response, probably within those 0.25 s.

**Tests.** The tests of returned results in tests/scheduler/test_probed_retries.py and tests/gateway/test_large_results.py, and
`test_result_that_has_not_left_its_scheduler_is_kept_for_a_retry` (tests/scheduler/test_backpressure.py).
