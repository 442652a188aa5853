# A lowered limit rejected the resubmission of an admitted call

**Found by** a model, testing 0.4.0 before its release.

**Symptom.** After a reload lowered `limits.dependencies_per_call` or `limits.body_bytes`, the
repeat of an admitted call got 413 instead of its result.

**Cause.** The gateway checked both limits before the call's ID was looked up.

**Fix.** A call with too many dependencies is sent as a lookup, and gets 413 only if it is unknown.
`limits.body_bytes` still precedes the lookup, because a gateway does not read a larger body.

**Cost.** The 413 needs the program's shard.

**Test.** tests/gateway/test_new_call_checks.py. tests/gateway/test_known_issues.py has the open
part.
