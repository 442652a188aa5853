# The bound of recomputes charged a call 26 times its work

**Found by** a model, reviewing the [bound](recomputes-are-not-charged.md) before its release.

**Symptom.** A call of 25 s ran beside 14 clients on a generic server whose cache was 30% full. It was charged 8.38 s for 0.32 s.

**Cause.** An open request's prompt counted as one token per byte, so the cache seemed full, and each request that ended counted as a preemption.

**Fix.** The bound uses every count that the server gives. A response's count holds for the prompts that extend its own. It also corrects
each earlier moment at which the cache seemed full. The call above is now charged 0.65 s.

**Rejected.** The tenant's measured tokens per byte would remove the remainder, but is no bound: the next prompt can be denser.

**Remains.** A call that ends before the others have been counted keeps its charge (tests/known_issues/test_server_ambiguity.py).

**Tests.** The last two of tests/engine/test_recomputes.py.
