# The adapter's test request aborted a call on llama.cpp

**Found by** a model, testing the code for 0.4.0.

**Symptom.** An unstreamed call near the end of its context ran two or three times. On a slower server it never ended, and
the server left the fleet.

**Cause.** Such a call is silent, so the adapter sent a test request every 8 s. By default the slots of llama.cpp share one
cache. The test request filled it, and the server failed both requests.

**Fix.** A silent llama.cpp gets no test request while `/slots` shows a busy slot. Its token counts give the step time.

**Cost.** A hung llama.cpp is noticed up to 3 s later. With `--no-slots`, and after an error, the test request remains.

**Test.** tests/engine/test_silent_llama_cpp.py.
