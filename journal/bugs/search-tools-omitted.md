# A search tool was omitted instead of rejected

**Found by** a model, testing 0.3.0.

**Symptom.** A Responses or Messages request that offered a web or tool search beside other tools got 200 from a
model that could not search.

**Cause.** Every search was omitted, because Codex lists two unasked.

**Fix.** A search gets 400, except in the two forms that Codex 0.182.0 was seen to send. Its `tool_search` with
`execution: client` is translated to a function, and the tools that it loads are offered. The repeat of an
earlier release's call is looked up without its searches.

**Cost.** A client that lists a search must remove it.

**Limit.** Codex's `web_search` with `external_web_access` is still omitted, whoever sends it. No fix is possible: the
vendor runs that search, and neither a server nor Codex can. Rejecting it fails every request of a Codex with its
default settings.

**Test.** tests/gateway/test_search_tools.py, and tests/operations/test_codex.py for both forms.
