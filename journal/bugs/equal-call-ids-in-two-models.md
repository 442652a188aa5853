# Equal call IDs of two models were confused

**Found by:** a model, testing 0.3.0.

**Symptom:** While one model's scheduler paused, a read or a cancellation without `?model=` acted on
the other model's call of that ID. Two `item_reference`s to equal call IDs in two models resolved to
one output.

**Cause:** The search waited only 0.25 s for the other models once one had the call. The references'
cache was keyed by program and call ID.

**Fix:** The search waits for every model, or until two have the call. The cache key includes the
model.

**Cost:** A read of a call without `?model=` now gets 503 while any model's cell is down, as other
unscoped requests already did. No gateway can avoid that: whether the ID is ambiguous depends only on the
silent cell, unless each admission wrote to every model, which would make submissions wait instead. The SDK
avoids it for its own calls, by remembering their models
(`test_outage_of_one_model_delays_no_other` in tests/models/test_routing.py).

**Test:** `tests/models/test_rollouts.py::test_paused_model_does_not_hide_an_ambiguous_call_id` and
`test_references_to_equal_call_ids_resolve_in_their_own_models`.
