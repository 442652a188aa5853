# A call overtook the dependency that its client had submitted first

**Found by** a model, testing 0.4.0 before its release.

**Symptom.** A client submitted a graph without awaiting each submission. At a takeover, or behind a body of many
values, a dependent call got 422 `unknown_dependency`. 0.3.0 completed the same graph.

**Cause.** The gateway used to resend requests in order. It now answers a multiplexed request with 503 when the shard
has a new owner. The SDK resubmits each request on its own timer, so a later call can arrive first.

**Fix.** The SDK tracks its open submissions. If a call lacks a dependency whose submission was open when its own
began, the SDK waits until that one is admitted or has failed, and sends the call once more. Ordering the
resubmissions instead would miss a dependency that a resize delays inside the gateway.

**Cost.** One future per submission. A call that has overtaken its dependency polls it, up to 1 s late.

**Test.** tests/client/test_dependency_order.py.
