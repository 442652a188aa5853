# The repeat of a 0.3.0 response with a tool search got another ID

**Found by** a model, reviewing the change that offers Codex's tool search.

**Symptom.** After an upgrade, the repeat had another `id`, and a follow-up of that ID lacked `tool_search`.

**Cause.** The stored call matched under translation version 3, but the renderer kept the tools of version 4. Its ID
claimed a tool that the stored prompt lacks.

**Fix.** The renderer takes the tools and their digest from the translation that has matched.

**Cost.** None.

**Test.** tests/gateway/test_search_tools.py.
