# A retry overtook its first request, and both ran

**Found by** a model, testing 0.6.0 before its release.

**Symptom.** Clients without call IDs left and retried through another gateway, while the scheduler paused for 0.6 s at a time.
On 0.5.0, 2,316 of 14,197 calls ran twice. Through one gateway, none did on 0.6.0.

**Cause.** A scheduler reads its connections in any order. It admitted the retry, and then the first request, although it already
had that request's `Unsubscribe`.

**Fix.** A request without an ID whose `Unsubscribe` finds it in the inbox, or last in line for a read, is discarded as if the
network had lost it. One that would claim a call is still served, which restarts the call's timeout. Then 1 of 15,276 calls ran
twice, and none of 11,171 with handovers and slow commits.

**Cost.** None.

**Limit.** An overtaken request still runs if it is admitted before its `Unsubscribe` arrives. Until then it looks like another
client's equal request. The same holds for a marked retry of a started stream, which [causes no probe](../retries-without-ids.md).

**Tests.** `test_call_without_an_id_is_not_admitted_after_its_client_has_left` in tests/scheduler/test_unsubscription_order.py, and
the two tests of requests that have left during their read in tests/scheduler/test_retries.py.
