# `tool_choice: "none"` was dropped if the tools were in a message

**Found by.** A model, testing the changes since 0.5.0.

**Symptom.** SGLang called a tool that the client had forbidden. A `tool_choice` that named a message's tool got 400.

**Cause.** The adapter removed the tool options of a request without top-level `tools`, and the gateway checked a name only against those.

**Fix.** Both also count the `tools` of messages. SGLang also gets `continue_final_message` for a chat message with tool calls.

**Cost.** None.

**Test.** tests/engine/test_requests.py, tests/gateway/test_input_fidelity.py.
