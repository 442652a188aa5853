# The token count of a follow-up omitted earlier reasoning

**Found by** a model, testing the code for 0.4.0.

**Symptom.** On vLLM, a request with `previous_response_id` and `truncation: auto` got a context overflow.

**Cause.** The adapter sent earlier reasoning only as `reasoning_content`. vLLM's chat route renames that to
`reasoning`, and its `/tokenize` does not.

**Fix.** It sends vLLM both names, as the gateway does for a whole `input`.

**Cost.** Requests contain that reasoning twice.

**Test.** tests/engine/test_requests.py.
