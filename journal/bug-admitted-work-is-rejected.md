# Admitted work can be rejected or ended

**Found by:** a model, comparing 0.3.0 with its promises. Each case ends in an explicit error. All
four are open; the remedies below were examined in the code, but not built.

| Case | Why a delay does not replace it |
|---|---|
| A program's next call gets 503 at the limit on active programs | The progress bound is proportional to that limit. A call that is queued beyond it would be admitted without a bound |
| A call without an ID gets 503 if no gateway supplies its prompt in 10 s | Its attempt occupies a server's slot meanwhile. It would have to be aborted, and the call suspended until a gateway returns |
| Retiring a model cancels its calls | The same reload stops the model's engines, so the calls would never end. The launcher would first have to drain the model |
| A third server error fails a call | Only repetition tells a request that causes the error from a transient one. Without a limit, that request would never end |

**Test:** The expected failures in `tests/scheduler/test_dropped_work.py`.
