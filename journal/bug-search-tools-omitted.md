# A search tool was omitted instead of rejected

**Found by** a model, testing 0.3.0.

**Symptom.** A Responses or Messages request that offered a web or tool search beside other tools got 200 from a
model that could not search.

**Cause.** Every search was omitted, because Codex lists two unasked.

**Fix.** A search gets 400, except in the two forms that Codex 0.182.0 was seen to send: `web_search` with
`external_web_access`, and for the models that it knows, `tool_search` with `execution: client`. The repeat of an
earlier release's call is looked up without its searches.

**Cost.** A client that lists a search must remove it.

**Limit.** Codex's two forms are still omitted, whoever sends them. Rejecting them fails every request of a Codex with
its default settings.

**Test.** tests/gateway/test_search_tools.py, and tests/operations/test_codex.py for both forms.
