# Resends that had joined their calls kept a gateway's buffer full

**Found by.** A model, testing 0.5.0.

**Symptom.** After a gateway's crash, the other one rejected resends for over 60 s, and their admitted calls were cancelled.

**Cause.** A gateway with many retained bodies submits a resend as a durable call. If that joined a volatile call, its body
stayed in the budget of unconfirmed requests, uncompressed, until the call ended.

**Fix.** The body is compressed at once, and moves to the retained bodies. Those can reach twice `gateway.buffered_bytes`,
which holds a failed gateway's calls beside the survivor's own. Without a limit, repeats of one call could exhaust the memory.

**Cost.** Up to another `buffered_bytes` of memory after a gateway's failure.

**Test.** tests/gateway/test_volatile_prompts.py.
