# A slow model list delayed every result

**Found by** a model, testing the code for 0.4.0.

**Symptom.** Results took up to 6 s longer while `/v1/models` was slow or hung.

**Cause.** A result waited for the running probe and then for its own, and ignored their timeouts.

**Fix.** A result needs a probe that starts after its response. With one probe for each result, a list that was served
serially in 30 ms limited its server to 33 results a second. Results now share the next probe, which waits for the running
ones for at most 50 ms each.

**Cost.** A slow list still delays each result once, by up to 3 s and that wait, and the call keeps its slot meanwhile. No
fix is possible for the delay: an earlier commit could be a replaced model's answer.

**Tests.** tests/engine/test_model_probe.py.
