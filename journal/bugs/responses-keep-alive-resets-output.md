# A Responses keep-alive replaced the client's output

**Found by:** a model, testing with OpenAI's JavaScript SDK.

**Symptom:** `responses.stream()` failed after 10 s of output. Also, an unstreamed response that its
limit had cut marked every item `incomplete`, and its stream only the last.

**Cause:** The keep-alive was `response.in_progress` with empty output, which that SDK takes as the
new state of the response.

**Fix:** After the first output, the keep-alive is an empty delta of the current item. Only the last
item has the response's status.

**Cost:** None.

**Test:**
`tests/gateway/test_rendering.py::test_keep_alive_after_output_does_not_replace_the_clients_response`
and `test_only_the_last_item_of_a_cut_response_is_incomplete`.
