# Codex failed under most of OpenAI's model names

**Found by** a model, reviewing 0.4.0 before its release. 0.3.0 has it too.

**Symptom.** Codex 0.182.0 got 400 under 14 of its 15 bundled model names.

**Cause.** Under those names it defines its tools in an input item of type `additional_tools`, and gives a subagent its
task in one of type `agent_message`. Neither had a translation.

**Fix.** The tools of input items are appended to `tools`. A byte search for the item's type decides whether the
history must be split into items. An `agent_message` becomes a user message.

**Cost.** Two byte searches per Responses request, and a scan of the history if it has such an item. A stored prompt
lacks the types and namespaces of its tools, so a `previous_response_id` that names such a response gets 400 instead
of losing them. Codex sends its whole input.

**Tests.** tests/gateway/test_input_tools.py, and the last three tests of tests/operations/test_codex.py.
