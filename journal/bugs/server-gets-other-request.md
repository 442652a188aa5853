# The server got a tagged tool call ID, or no `top_logprobs: 0`

Found by a model, testing 0.5.0.

**Symptom.** A follow-up by `previous_response_id` that no longer offered a tool sent the gateway's ID in that tool's result. With
`top_logprobs: 0`, llama.cpp returned its default of 20 alternatives.

**Cause.** Kimi's long ID is restored from the tool's name, which neither the new messages nor the request's tools had. A count of 0 was
taken for a disabled option.

**Fix.** If the new messages have an ID that cannot be restored, the gateway sends the whole prompt, which has the tool call. The count is
forwarded, and stays out of the hashes, so stored calls still match.

**Cost.** Such a follow-up copies its parent's prompt.

**Tests.** tests/gateway/test_repeat_forms.py.
