# A stream that joined a running call got its output items in another order

Found by a model, testing 0.5.0.

**Symptom.** A repeat that arrived just as the text or a tool call began got that part before the reasoning.

**Cause.** The host repeats its output for a new stream, but a report that it had sent before could still arrive. Its delta of a new
channel has the offset 0, so the gateway took it for the start of the output.

**Fix.** A `Progress` says whether earlier output precedes its deltas. A new stream gets no preview until one says that none does.

**Cost.** None.

**Tests.** tests/scheduler/test_previews.py and tests/engine/test_answers.py.
