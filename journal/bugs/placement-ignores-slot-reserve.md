# Placement ignored the slot reserve

**Found by** a model, testing the code for 0.4.0.

**Symptom.** A stream waited 5 s at a server that excluded it, beside an idle server. With more long streams than slots,
a short call waited 450 s while the reserved slot was idle.

**Cause.** The shard counted a reserved slot as free for a long stream, and as used once that stream waited in the
adapter.

**Fix.** `EngineStatus` names the excluded tenants and counts their waiting streams. Placement skips the server for such
streams, does not count them as using slots, and queues them apart from other calls.

**Cost.** Streams that are bound before the status arrives still wait for the queue timeout. `worst_case_bound_s` still
counts a blocked server beside an idle one, which is conservative.

**Tests.** tests/policy/test_slot_reserve.py and tests/engine/test_reserved_slots.py.
