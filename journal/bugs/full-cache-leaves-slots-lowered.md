# A full cache left the slots lowered

**Found by** a model, testing [the slot probes](slot-probes-measure-false-limit.md) on vLLM.

**Symptom.** After large contexts had filled the KV cache and ended, 4 to 9 calls ran. About 30 small ones waited, most for over 40 s.

**Cause.** The queue behind the full cache lowered the slots to the number of large requests that had fitted. Only time raised that
count, first after 30 s and by a quarter, although a cache limits tokens and not requests.

**Fix.** A decrease records the cache's used tokens, if those can explain the queue. Each later report without a queue raises the
slots to the number of requests, of the running ones' mean size, that fit in three quarters of those tokens. The 30 calls now start
within 0.7 s. A reset of the slots at a low usage was not built, because a gap between large requests would then overfill the server.

**Cost.** None measured. With 36 clients whose outputs overfill vLLM's cache for 120 s, one simultaneous pair of runs had 146
preemptions with the fix and 156 without, and 74 and 75 complete calls, each with one attempt.

**What remains.** If another client's queued prompt needs more than half of the cache, and less than half is used, the queue is taken
for a limit on requests, which only time raises.

**Tests.** tests/engine/test_slot_evidence.py.
