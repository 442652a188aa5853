# A handover with a full backlog ended admitted streams

Found by a model, testing 0.5.0.

**Symptom.** With 480 waiting batch requests of 500 KB and slow commits, a handover ended all 100 streams and 198 of the batch
requests with `scheduler_overloaded`.

**Cause.** The gateway resent everything at once. The batch requests filled the new owner's 128 MiB, which then rejected every request,
and the gateway passed each rejection to its client.

**Fix.** Requests that wait for an admitted call have a reserve, and those of streams pass the queue. A gateway repeats any rejected
resend, at most 512 or 8 MiB per 0.1 s and shard. That also covers a scheduler of 0.5.0.

**Cost.** A scheduler's backlog can reach 256 MiB. A resend that is rejected for `gateway.outcome_timeout_s` still fails.

**Tests.** `test_admitted_stream_survives_a_handover_with_a_full_backlog`, `test_full_backlog_rejects_new_work_but_no_resend`.
