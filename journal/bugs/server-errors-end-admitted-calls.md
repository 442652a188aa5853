# Three server errors ended an admitted call, and a weight update counted as a crash

**Found by** a model, testing 0.5.0.

**Symptom.** Three errors or resets within a moment failed a call for good. Six pauses of vLLM for new weights made all open
calls run one at a time. A lone call could also collect 16 "crashes" from servers that answered 503.

**Cause.** Retries followed at once, so a short fault of the fleet used all of them. A passed canary was the only evidence that the
request was the cause. A failed canary was the only evidence of a crash.

**Fix.** Retries back off, and an error is final at its sixth repeat, or after 90 s if it is no answer of the server. The count
restarts when other calls show a fault of the fleet: eight fail while none completes, or one completes after an error. An abort, a
429 or a 503 is no crash if the server still lists its models. A proxy whose server the request has killed lists none.

**Rejected.** Without the limit of 16 errors, two requests that each cause their own would keep each other alive on an idle fleet.
At first any second failing call counted as an outage. Four requests whose grammar failed on a real vLLM then waited five minutes
for their errors, so two to seven now wait 90 s.

**Cost.** A request that always gets 500 fails after 14 s and six attempts, instead of at once after three. Eight such requests
on an idle fleet take five minutes. A fault that fails every call for longer than that, but no canary, still ends calls.

**Tests.** The last four of tests/scheduler/test_retry_limits.py, and tests/engine/test_paused_server.py.
