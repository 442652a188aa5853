# Codex fails under most of OpenAI's model names

**Found by** a model, reviewing 0.4.0 before its release. 0.3.0 has it too. **Open.**

**Symptom.** Codex 0.182.0 gets 400 under 14 of its 15 bundled model names. It works under `gpt-5.5`, and under a name
that it does not know, such as the served model's.

**Cause.** Under those names it sends an input item of type `additional_tools`, which has no translation.

**Why it is open.** No fix was tried. Tools inside the input are a new capability: the gateway hashes a conversation's
history without parsing it, but needs every tool's type and namespace to render the reply.

**Test.** `test_additional_tools_item_of_codex_is_accepted` in tests/gateway/test_known_issues.py, which is expected to
fail.
