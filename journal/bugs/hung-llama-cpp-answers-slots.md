# A hung llama.cpp kept its calls if it still answered `/slots`

**Found by** a model, reviewing the code for 0.4.0, on mock servers that follow llama.cpp's pull request 27041.

**Symptom.** Two calls had no answer for 600 s beside an idle server, and the hung server never left the fleet.

**Cause.** Any busy slot replaced the test request and confirmed the open requests. That assumed that `/slots` is answered
only between two steps, but newer versions also answer during one.

**Fix.** A busy slot counts as work only if the task IDs or token counts have changed since the previous check.

**Cost.** The comparison takes a second check: 3 s, or another stall timeout on a full server. A step that takes over 3 s
plus four times the predicted prefill gets a test request, which can overflow a nearly full shared cache.

**Test.** tests/engine/test_silent_llama_cpp.py.
