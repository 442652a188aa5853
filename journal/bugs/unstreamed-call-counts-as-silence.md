# A long unstreamed call counted as its server's silence

**Found by** a model, testing the code for 0.4.0.

**Symptom.** Beside an unstreamed call of 130 s, one prefill of over 8 s removed a healthy llama.cpp from the fleet, and
its calls ran again. A pause of 25 s removed a cell's only vLLM, which should get 128 s.

**Cause.** Only a chunk of a client's request ended the silence, so the stall timeout had passed before the first late test
request. The allowance for an unstreamed prefill also ended with its predicted time.

**Fix.** An answered test request, or work in the server's metrics or slots, restarts the silence. The allowance lasts for
four times the prediction.

**Cost.** A server that hangs during a long unstreamed call now gets its whole timeout.

**Tests.** tests/engine/test_silence.py.
