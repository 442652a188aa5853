# A deletion or a takeover made a host hold a fan-out's prefix once per branch

**Found by** a model, reviewing [prompts in pages](../prompt-pages.md) before their release.

**Symptom.** With 48 follow-ups of a conversation of 60 MB, a host took 3,119 MiB if each followed the deletion of another response, and 3,455 MiB if the
scheduler crashed while the first one loaded. Without either it took 141 MiB.

**Cause.** Each erasure dropped all prompts of the program from its hosts, whose running attempts kept theirs. After a takeover, the waiting loads
had a discarded cache, so none found the prefix of the previous one.

**Fix.** Concurrent loads share their prefixes, whatever the cache does. While a program has open attempts, its erasures share one drop.

**Cost.** Erased text then stays in a host's memory for up to 30 s, and a host can hold one further copy for each such interval.

**Tests.** `test_concurrent_loads_share_a_prefix_that_the_cache_has_lost` and `test_erasures_beside_an_open_attempt_share_one_drop` (tests/scheduler/test_host_prompts.py).
