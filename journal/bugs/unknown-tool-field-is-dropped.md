# An unknown field of a native tool was dropped

**Found by** a model, testing 0.4.0 before its release.

**Symptom.** A tool with `function.input_schema` got 200, and the model saw it without a schema.

**Cause.** The check of unknown-message-field-is-dropped.md covered only messages.

**Fix.** It also covers tools and their functions. `cache_control` is accepted, and the resubmission of an
admitted call still gets its result.

**Cost.** A program that keeps its own fields in tools must remove them.

**Test.** `test_unknown_field_of_a_native_tool_is_rejected` (tests/gateway/test_input_fidelity.py).
