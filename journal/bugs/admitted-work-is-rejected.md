# Admitted work can be rejected or ended

**Found by:** a model, comparing 0.3.0 with its promises. Each case ends in an explicit error.

**Fixed:** A call without an ID was cancelled if no gateway supplied its prompt in 10 s, because its
attempt occupied a server's slot. Now only the attempt is aborted, before it has done any work. The call
waits for its gateway or a retry for the same 60 s as any call whose gateway has failed.

**Cost:** The aborted attempt counts in `attempt_count`.

| Open case | Why a delay cannot replace it |
|---|---|
| A program's next call gets 503 at the limit on active programs | Any number of idle programs can return at once, and each needs a prefill before its token. A fixed progress bound therefore needs a limit on admitted calls. Reserving a slot for each idle program would close the fleet, since stock clients never finish theirs. Holding the request unadmitted only moves the client's retry into the gateway, and ends in the same 503 |
| Retiring a model cancels its calls | The operator removes the model's engines, so a kept call would never become final. Another model cannot continue its output. Moving the alias first drains the model without a cancellation |
| A third server error fails a call | Errors count only while the server is healthy. No finite number of them tells a request that causes the error from a transient fault, so without a limit an admitted call would never become final. A final result never changes, so the ID stays failed |

**Test:** `test_call_survives_a_long_absence_of_its_gateway` (`tests/scheduler/test_volatile_prompts.py`),
and the expected failures in `tests/scheduler/test_dropped_work.py`.
