# During a resize, a follow-up of a stored response got 400

**Found by** a model, testing this release before its end.

**Symptom.** Up to 2% of the follow-ups that copy a conversation of 600 to 900 KB got `previous_response_not_found` during a resize.

**Cause.** A large read waits outside its program's queue, so the program's move can pass it. It was repeated only if it found nothing, but the source's log still has
the prompts after the results are purged.

**Fix.** A read that has waited is repeated if any of its rows is missing.

**Cost.** None.

**Test.** `test_prompt_is_requested_again_if_only_its_results_have_gone` (tests/scheduler/test_backpressure.py).
