# A call lost its slot while its `max_tokens` was lowered

**Found by** a model, testing the code for 0.4.0.

**Symptom.** A promoted call whose `max_tokens` the server rejected waited 33 s, for the whole output of a later stream.

**Cause.** The adapter freed the slot before it let the server count the prompt, and sent the next waiting call meanwhile.

**Fix.** The request keeps its slot during the count, and is closed and queued again in one step.

**Cost.** The slot is idle during the count, whose duration is charged with that of the rejected request.

**Test.** `test_call_keeps_its_slot_while_the_server_counts_its_rejected_prompt` (tests/engine/test_rejected_limits.py).
