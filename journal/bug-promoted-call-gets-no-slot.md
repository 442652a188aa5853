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

A stream cannot be paused, and a repeated one can differ, so preempting it would turn load into errors. A reserved slot
does not bound the wait either, because a promoted stream keeps that slot to its end. While a full server can preempt
nothing, it therefore reports the duration of its longest possible output, and the published bound adds that for each
round of the open calls.

**Cost.** The bound is then hours or more, and falls back when a slot can be freed. It is not a fixed bound.

**Tests.** tests/engine/test_server_progress.py, with an expected failure for streams, and the bound's case in
tests/scheduler/test_engines.py.
