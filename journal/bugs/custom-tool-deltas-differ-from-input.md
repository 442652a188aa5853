# A custom tool's deltas differed from its input

**Found by** a model, testing 0.4.0 before its release.

**Symptom.** If the model wrote a raw newline in the JSON string of a custom tool, or its output was
cut, the deltas had the string and the final item had the whole arguments.

**Cause.** The deltas and the final item had separate parsers, of which only one was strict.

**Fix.** `InputReader` produces both. What follows the valid part of a malformed string is passed on
verbatim, in a last delta.

**Regression, found by a second model.** Arguments that ended inside the string, with the finish reason `stop`, became a
completed call with a valid-looking input, which an agent would run. Such an input is the whole arguments again. A stream
that has sent a part of it ends in `stream_diverged`.

**Cost.** The input of a malformed call no longer starts with `{"input": "`, also in the repeat of a
stored result.

**Test.** tests/gateway/test_custom_tools.py.
