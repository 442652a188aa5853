# After a change of the secret, a reused call ID got another request's answer

**Found by** a model, testing 0.4.0 before its release; the instructions and extensions by the model that fixed it.

**Symptom.** Under a new `secret`, a `previous_response_id` follow-up with a reused ID and other tools or instructions
got the stored answer. So did any call with another forwarded field, such as `top_k`.

**Cause.** Only the keyed part of `body_mac` covered those fields. The unkeyed `body_hash` omits a follow-up's tools if
its parent's ID has their keyed digest, so the gateway retried with the tools left out.

**Fix.** `body_mac` ends in an unkeyed checksum of the whole request, which alone decides across secrets. For an older
call, which has none, the gateway reads the parent's prompt, and leaves the tools out only if they are the parent's.

**Cost.** 10 bytes per call. A follow-up that reuses an ID with other tools waits for its parent before its 422.

**Limit.** Under a new secret, a call from before 0.4.0 still matches other instructions or forwarded fields, since
nothing comparable is stored. Its follow-up with tools gets 422 once its program is finished.

**Test.** `test_new_secret_hides_no_other_follow_up` and its neighbours in tests/gateway/test_resubmissions.py.
