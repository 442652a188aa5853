# A retry overtook its first request, and both ran

**Found by** a model, testing 0.6.0 before its release.

**Symptom.** Clients without call IDs left and retried through another gateway, while the scheduler paused for 0.6 s at a time.
On 0.5.0, 2,316 of 14,197 calls ran twice. Through one gateway, none did on 0.6.0.

**Cause.** A scheduler reads its connections in any order. It admitted the retry, and then the first request, although it already
had that request's `Unsubscribe`.

**Fix.** A request without an ID whose `Unsubscribe` finds it in the inbox, or last in line for a read, is discarded as if the
network had lost it. One that would claim a call is still served, which restarts the call's timeout. Then 1 of 15,276 calls ran
twice, and none of 11,171 with handovers and slow commits.

The remaining request had been admitted before its `Unsubscribe` arrived. For 60 s after a marked retry, an equal request through
another gateway now waits for a probe of its own gateway, and a retry also probes the gateways of equal started streams. Then none of
15,112 calls ran twice, in one run.

**Cost.** One round trip for such requests.

**Limit.** A close that has not reached the gateway by its answer to the probe is a [lost reply](../retries-without-ids.md#what-cannot-be-known).

**Tests.** `test_call_without_an_id_is_not_admitted_after_its_client_has_left` in tests/scheduler/test_unsubscription_order.py, and
the two tests of requests that have left during their read in tests/scheduler/test_retries.py. In tests/scheduler/test_probed_retries.py,
`test_request_that_a_retry_has_overtaken_runs_only_if_its_client_waits` and `test_retry_waits_for_the_close_of_a_started_stream`.
