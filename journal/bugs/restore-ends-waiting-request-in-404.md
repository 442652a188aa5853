# A request that waited through a restore got 404 or 500

**Found by** a model, testing 0.4.0 before its release.

**Symptom.** A submission waited on a running gateway while its cell was restored, and then got 404
`program_not_found` or `call_not_found`, which no client retries. If the restore removed its model, it could get 500.

**Cause.** After the admission, the gateway resends only a read of the call, and it passed on that read's error. It
also assumed that the model table never shrinks: a stale model index raised `IndexError`, and the requests of a removed
model's cell went to the first model.

**Fix.** Each of these cases gets 503 `outcome_unknown`, so the client submits the call again.

**Cost.** None. A plain read of a call that the restore has removed still gets 404.

**Tests.** tests/gateway/test_requests_across_restores.py.
