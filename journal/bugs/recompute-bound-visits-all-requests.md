# Each end of a request visited all requests of its server

**Found by** a model, profiling the code for 0.6.0.

**Symptom.** With hundreds of streams per server, a call took 3.9 ms of its host's CPU time, against 2.6 in 0.5.0.

**Cause.** Each end computed the bound of the cache up to three times, and left an entry in every open request if the cache could be full.

**Fix.** With over 16 requests, the bound follows each start and end, and is recomputed every 0.25 s. A server keeps its overflows in one list,
and open requests get their count at each review.

**Cost.** That bound has outputs of up to 0.25 s ago, which it counts four times. The charge of a running request lags by up to 1 s, as its grant did.

**Tests.** tests/engine/test_recomputes.py.
