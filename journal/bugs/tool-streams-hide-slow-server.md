# Streams with tools hid a slow generic server

**Found by** a model, testing 0.5.0.

**Symptom.** A server took 1 s per token beside one with 0.02 s. While it had streams with tools, its other calls did not move.

**Cause.** A generic server can withhold a tool call, so such a stream was not timed. Its tokens also prevented the canary, which
follows only silence.

**Fix.** The shortest of four consecutive intervals without a new tool call can raise the predicted step. As before, a canary must
confirm that step before a running request moves.

**Cost.** One comparison per read of such a stream.

**Tests.** tests/engine/test_step_timer.py.
