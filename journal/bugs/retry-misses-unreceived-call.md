# A retry ran a call again that nobody had received

**Found by** a model, testing 0.5.0.

**Symptom.** A stock SDK's retry without an ID ran and was billed twice: beside a silent gateway, after a pause of the
scheduler or the store, after a result for another cell's silent gateway, late in the minute after a result, and behind
HAProxy. After a takeover, a call whose client had left ran for 63 s.

**Cause.** A retry joined only a call that was already known as abandoned, under wall-clock timers. The log lacked the
cause of an abandonment. An `Unsubscribe` waited behind a backlog, and could pass a resend that the call index had sent to
another program. HAProxy hid disconnects.

**Fix.** [Probes and one clock](../retries-without-ids.md). An `Unsubscribe` applies at once, and again behind its
request. HAProxy has `option abortonclose`.

**Cost.** One round trip to the gateway per result of a call without an ID.

**Tests.** tests/scheduler/test_probed_retries.py, tests/scheduler/test_unsubscription_order.py,
tests/scheduler/test_retry_timeouts.py and
tests/fault_simulation/test_retried_calls.py.
