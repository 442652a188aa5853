# A promoted call got no slot of a real server within the bound

**Found by** a model, testing 0.3.0.

**Symptom.** After five long unstreamed calls on four slots, a promoted call had no token after 453 s, with a bound of 436 s.
Behind streams with tools it had none after 803 s, with a bound of 787 s.

**Cause.** The adapter preempted only if one abort freed a slot, and not after the slots had been lowered below the open
requests. A request that waited inside the server was never promoted. Three queue timeouts made a call unpreemptible. The
bound assumed that every request can be preempted.

**Fix.** The adapter preempts as many requests as it takes, and returns those beyond the slots at the promotion threshold.
Only requests that a server has run count towards the three discards. Moves to a faster engine still count every attempt:
without that, an unsent call moved between two llama.cpp servers 140 times a second, and never ran.

A stream cannot be paused, and a repeated one can differ. A server with 8 or more stated slots keeps one in 32 from the long
streams of the tenants that fill it, so short calls, unstreamed calls and other tenants get a slot. Promoted calls prefer
servers that are not blocked. A reserve for all promoted calls would gain nothing: the long streams that it displaces are
promoted first, and take it.

**No fix is possible** for N + 1 long streams on N slots: one of them waits or is aborted. A late preemption would end
sampled streams in errors without any fault, and two agents that resend after errors would abort each other for ever. A
blocked server therefore reports its longest possible output, and the published bound adds that for each round of calls.

**Cost.** One tenant's long streams lose 3 to 12.5% of those slots. For them, and on smaller servers, the bound is hours.

**Tests.** tests/engine/test_reserved_slots.py, test_server_progress.py (with an expected failure for two slots), the
blocked server in tests/policy/test_promotion.py, and the bound's case in tests/scheduler/test_engines.py.
