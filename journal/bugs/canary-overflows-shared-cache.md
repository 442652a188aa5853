# The adapter's test request aborted a call on llama.cpp

**Found by** a model, testing the code for 0.4.0.

**Symptom.** An unstreamed call near the end of its context ran two or three times. On a slower server it never ended, and
the server left the fleet.

**Cause.** Such a call is silent, so the adapter sent a test request every 8 s. By default the slots of llama.cpp share one
cache. The test request filled it, and the server failed both requests.

**Fix.** A silent llama.cpp gets no test request while `/slots` shows a busy slot. Its token counts give the step time.
Without an answer from `/slots`, it gets none while its only call is estimated to fill half the context, and `/v1/models`
answers. On llama.cpp with `--no-slots`, a call with 506 of 512 tokens then ran once; before, it had no result after 90 s.

**Cost.** A hung llama.cpp is noticed up to 3 s later. In the second case, a hang in a step is noticed only at the next call
or at the request's timeout. With several calls and no `/slots`, and after an error, the test request remains, because a
hung server would otherwise collect calls.

**Test.** tests/engine/test_silent_llama_cpp.py.
The case of several calls and no `/slots` is an expected failure there.
