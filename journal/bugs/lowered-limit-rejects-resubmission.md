# A lowered limit rejected the resubmission of an admitted call

**Found by** a model, testing 0.4.0 before its release.

**Symptom.** After a reload lowered `limits.dependencies_per_call` or `limits.body_bytes`, the
repeat of an admitted call got 413 instead of its result.

**Cause.** The gateway checked both limits before the call's ID was looked up.

**Fix.** A call above either limit is sent as a lookup, and gets 413 only if it is unknown. For that, a
gateway reads a body with a call ID up to the default limit, or the highest one since its start. The
new limit on namespace names had the same effect. It now counts only their expanded size.

**Cost.** The 413 needs the program's shard. A limit below 32 MiB does not spare a gateway the upload
and decoding of a body with a call ID.

**Limit.** A body above 32 MiB gets 413 after both a lower limit and a restart. An earlier release's
call with over a million JSON values gets 400: comparing it needs the decoding that the limit prevents.

**Tests.** tests/gateway/test_new_call_checks.py and test_lowered_body_limit.py.
