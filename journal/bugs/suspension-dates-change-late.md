# A deletion took effect after its resubmission if its gateway's machine was suspended

**Found by** a model, reviewing 0.5.0.

**Symptom.** A gateway read a deletion, finish or cancellation, and its machine was suspended. After the resumption, the change
could destroy a program that the client had created since its resubmission.

**Cause.** The monotonic clock stops during a suspension. The gateway converted the arrival time with the owner's latest clock offset,
which had grown by the suspension, so the change looked new.

**Fix.** The gateway records each step of over 0.5 s in that offset, also from one owner to the next, and omits the steps after a change's arrival.
`CLOCK_BOOTTIME` would miss a hypervisor's pause, of which the guest knows nothing.

**Cost.** If a new owner's clock is over 0.5 s ahead, the changes in flight look that much older, which can cause a retryable 503.

**Tests.** `test_change_keeps_its_time_across_a_suspension_of_the_gateway` in tests/gateway/test_late_requests.py. No machine was really suspended.
