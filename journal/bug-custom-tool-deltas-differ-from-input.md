# A custom tool's deltas differed from its input

**Found by** a model, testing 0.4.0 before its release.

**Symptom.** If the model wrote a raw newline in the JSON string of a custom tool, or its output was
cut, the deltas had the string and the final item had the whole arguments.

**Cause.** The deltas and the final item had separate parsers, of which only one was strict.

**Fix.** `InputReader` produces both. What follows the valid part of a malformed string is passed on
verbatim, in a last delta.

**Cost.** The input of a malformed call no longer starts with `{"input": "`, also in the repeat of a
stored result.

**Test.** tests/gateway/test_custom_tools.py.
