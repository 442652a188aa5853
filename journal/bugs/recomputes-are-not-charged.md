# A server's recomputes were not charged, and a cancelled stream was billed by an estimate

**Found by** a model, testing 0.5.0.

**Symptom.** A vLLM with a small cache prefilled 58,734 tokens, of which 48,000 were charged. A cancelled stream had bytes / 4 as
its prompt tokens: 150 for 630.

**Cause.** No response reports a preemption, and vLLM's counter was not read. Only a complete result carried the server's count.

**Fix.** Each preemption in vLLM's counter is charged to every open request, as a prefill of its context. A result waits for the
counter if the cache can be full. Without a counter, each request that ends while the cache can be full counts as a preemption,
because only then is there room to resume one. `Progress` carries the server's count of the prompt.

**Rejected.** SGLang reports a request's retractions only with `return_meta_info`, which it refuses for streams. Its counter of
prefilled tokens skips steps, and mixes in the prompts of all open requests.

**Cost.** In the case above, 24 programs are charged 7.5 s for 5.2 s of work, and 5.05 s for 5.03 s with a large cache. Priority
is not affected. A server whose requests can fill its cache is polled each second, and once more for a result if it is nearly full.

**Tests.** tests/engine/test_recomputes.py, and `test_cancelled_stream_is_billed_by_the_servers_count_of_its_prompt`
(tests/scheduler/test_usage.py).
