# Tests that paused a mock server failed on a slow machine

**Found by** a model, testing 0.5.0.

**Symptom.** `test_shared_prefix_does_not_concentrate_calls_beyond_the_slots` failed if its submissions took over 10 s. Each
test that pauses a mock server had the same race.

**Cause.** The tests were wrong: `token_limit` also paused the adapter's canaries, so the server counted as hung.

**Fix.** A paused mock server answers canaries, and only `is_hung` withholds their tokens. With each pause extended to 45 s,
three of seven tests failed before, and none afterwards.

**Cost.** None.
