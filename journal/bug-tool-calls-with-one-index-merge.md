# Two streamed calls of one tool can merge

**Found by** a model, testing the code for 0.4.0.

**Symptom.** Two calls of one tool with one index and different IDs become one if the first has empty arguments.

**Cause.** A server that gives each fragment its own ID and repeats the name sends the same deltas for one call.

**Fix.** None is possible from the deltas alone. Splitting them would make an agent run a call that the model did not
make.

**Cost.** The bug stays open for servers that repeat an index and send empty arguments instead of `{}`.

**Tests.** An expected failure in tests/engine/test_known_issues.py.
